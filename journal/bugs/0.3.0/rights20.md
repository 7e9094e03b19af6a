# rights20: `first_expiring` skipped a lot that the same write had received

A model tester found it on 2dee6307. It is [goods13](goods13.md).
