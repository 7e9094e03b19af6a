# lastfixes-2: the advice for bundles that disagree makes the wrong one final

- **Found by** a model tester. It restarted the hubs one at a time, as the status allowed.
- **Cause.** Imported legacy rows are kept in memory. The first restart ends the disagreement, and the other hubs choose the remaining bundle.
- **Change.** The status and the manual say to stop all hubs first. No test covers the text.
- **Open.** A crash of the hub with the right bundle has the same effect. Storing the imported rows would fix that; it was not tried.
