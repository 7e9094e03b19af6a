# connectors9: A stored number aborted `kumo reverse --writer`

A model tester found it on 2dee6307.

- **How it showed.** A batch with `1e400` ended the command with SIGABRT.
- **Cause.** The output was converted to a JSON value, which holds only doubles.
- **Fix.** It is serialized directly.
- **Tests.** `reverse_writer_aborts_on_large_number.py`.
