# T21: the upgrade check lost the device that carries another's backlog

A model found it by reading the diffs. The case was a race, because the two old devices linked only by chance.

- **Fix:** the devices run at one site with each other as their only peer, and the script waits until each has both backlogs. The upgraded one delivers both. The other's bundle then
  repeats them, and the stock must count each write once.
- **Failed attempts:** a further configured peer, at another site or at the same one. An old device takes its handshake with an upgraded hub for an uplink, and then may not dial that peer.
- **Release 0.3.0:** the script also upgrades that release one node at a time. Every online node must confirm a write after each step. A camp and an offline truck spend
  their shares before the upgrade, after the raise, and after the truck's own upgrade. That found [upgrade1](upgrade1.md).
- **In CI:** `an_upgraded_device_of_release_0_2_0_delivers_the_backlog_of_another_once` runs the case on the stored fixture `carried-backlog`, in about a second.
- **Rejected:** building 2dee6307 in CI. The script runs this case only for releases up to 0.2.0. From 0.3.0 it took 148 s on a loaded machine (one run), and it kills
  processes at fixed times under a random load, so it is not deterministic. It stays the extended case `upgrades/check_upgrade`, once per release.
