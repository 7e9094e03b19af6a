# K78: two offline camps can issue the same stock

A model found it among the limits that release 0.3.0 documents.

- **Fixed.** Unlimited devices of a large fleet get shares ([D22](D22.md)). Protected issues that a wipe destroys flag their rows ([D10](D10.md)).
- **No fix.** Stock that is neither reserved nor protected has no rights to divide. An offline device has the same data whether or not another
  camp has issued it, and P5 requires it to accept the write. The merge reports a conflict.
