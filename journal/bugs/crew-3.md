# crew-3: a stock card keeps every closed handoff in memory

Found by a model tester. It is the same bug as [inputs-2](inputs-2.md).
