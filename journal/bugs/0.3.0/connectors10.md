# connectors10: a large recall or report was a 500 on a device

A model tester found it on 2dee6307. It has the cause, the fix and the tests of [stress1](stress1.md).
