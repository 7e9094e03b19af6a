# browser-3: A waybill with an old spelling was accepted twice

A model tester found it. Release 0.1.0 sent all stock of `"depot "`. Two equal acceptances by content both applied.

**Cause.** The spelling was kept only while the handoff was open, so the repeat was cleaned into another waybill.

**Fix.** An acceptance by content takes the combination of spelled and clean names for which the rows have a handoff, open or ended. The rules are unchanged.

**Test.** `a_repeated_acceptance_with_an_old_spelling_is_rejected`: each name, rules 2 and 3, with and without a cancellation.

**Cost.** Up to 128 row reads for an acceptance with unclean names.
