# files21: A workbook's number format changed a lot's name

A model tester found it on 2dee6307. It has the cause, the fix and the tests of [files8](files8.md).
