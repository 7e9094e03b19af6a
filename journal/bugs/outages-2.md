# outages-2: an address that is learned on a full disk is never saved

- **Found by** a model tester. After a later crash, the device knew no current hub.
- **Cause.** A failed write of the address file was only logged.
- **Fix.** It is retried every 2 s.
- **Test.** `a_failed_save_of_the_address_file_is_retried`.
- **Cost.** One log line per attempt while the disk is full.
