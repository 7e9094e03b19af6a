# stress2: A removed device's upload stalled on a fast, lossy QUIC link

A model tester found it on 2dee6307.

- **How it showed.** No bulk byte arrived for a minute at a time.
- **Cause.** Past 512 KiB behind a gap, an acknowledged chunk was discarded, and the error was taken for the connection's end.
- **Fix.** That error closes the link, after which the upload resumes. The limit is six windows, as for members.
- **Tests.** `removed_device_upload_stalls_on_loss.py`.
- **Cost and limits.** Up to 1.5 MiB per stream of an unknown key.
