# packs-3: a rebuilt checkpoint is reported as damaged again (open)

Found by a model tester, on real processes.
After a WAL compaction and a restart, an offline device reports the checkpoint of [sectors-2](sectors-2.md) as damaged. It kept its view and accepted writes.
No fix was tried, and it has no test.
