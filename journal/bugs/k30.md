# K30: A node did not start without the IP of its listen address

- **Found by:** The project's records.
- **Symptom:** By reading.
- **Cause:** A failure to bind ended the start.
- **Fix:** The node starts, dials, reports the problem in its status, and binds once an interface has the IP.
- **Test:** kumo-transport `loopback`: `node_whose_listen_ip_is_not_assigned_starts_and_dials`.
- **Cost:** A mistyped IP is a problem in the status, and no longer an error at the start. The node listens on no other
  IP, since the operator selected none.
