# embedding-9: failed starts erase the knowledge of lost data

A second model tester found [lifecycle-8](lifecycle-8.md).
