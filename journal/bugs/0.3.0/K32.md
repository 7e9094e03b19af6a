# K32: Nodes on slow links report a lost quorum for some seconds

- **Found by:** A model, in the project's records of release 0.3.0.
- **No fix:** The majority stops in one execution, and is only slow in the other. The leader gets the same messages until its reply timeout, and a device until the news has crossed up to four links. With 2 s per link, those delays are 8 s. A timeout below the round trip would deny a working quorum. [quorum-echo](../quorum-echo.md) has the measurements and the two echoes that were fixed.
- **Test:** `known_issue_a_device_on_slow_links_reports_a_lost_quorum_for_more_than_10_seconds`.
