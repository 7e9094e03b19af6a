# packs-2: a split quantity with a two-word unit is accepted (open)

Found by a model tester, on real processes.
Among shorter rows, `rice,12,5 kilogrammes net` saves 12. The fix for [retries-2](retries-2.md) reads two words as a note.
No fix was tried, and it has no test.
