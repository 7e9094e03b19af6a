# core10: A wiped device denied its own confirmed write

A model tester found it on 2dee6307.

- **How it showed.** After a snapshot it answered 404 until it had fetched its retired logs.
- **Cause.** Only a confirmer treated an unknown log as possibly present.
- **Fix.** The receipt is a 503 `catching_up` while the node lacks its own retired logs.
- **Tests.** `wiped_device_denies_own_write.py`.
