# A view showed a new write without its dependency

The simulator found this with the fork seed 1000900043, as a violation of causal order.

A node received a checkpoint that discarded a losing branch. It also stored another writer's entry that followed that branch, and
its view, which lagged, had neither that entry nor the checkpoint. A client then wrote. Every new write had to follow the entries
that the fork had withdrawn, since the node might have shown them. So the write named an entry that it had not seen, and the old view
showed it as an ordinary held entry, without that dependency, until the view caught up. The confirmed order was not affected.

Each withdrawn head now has the checkpoint count of its discard. A write on an older view omits it: that view either covers the
entry with its own heads, or has never shown it. The head stays required for later writes. After a restart it is required at once,
since an earlier process may have shown it. Refusing writes until the view catches up was rejected, because it costs availability.

Test: `a_write_on_a_view_from_before_a_discard_names_no_entry_that_the_view_lacks`. No format changes.
