# faults-3: an image made after `kumo init` confirms a second chain

A second model tester found [lifecycle-1](lifecycle-1.md).
