# files27: Hidden rows and mixed dates of a workbook were read silently

A model tester found it on 2dee6307. It has the cause, the fix and the tests of [files11](files11.md).
