# Three refusals during a recovery

Reviewers found that the manual had gained exceptions to three promises. Each stays, because without it a recovery reports
success after it has changed or dropped a saved write. All three have one cause: an entry names how many checkpoints its
writer had seen, but not their hash. A node that lacks those checkpoints cannot tell which chain the entry belongs to.

## Writes need no majority, except after `follow --merge-later`

The node's view then lacks writes that it has shown, as a wiped node's does, and that one refuses writes too.

| Option | Result |
| --- | --- |
| Accept the write. | The preview did. The earlier write overwrote the later one ([manual-5](../bugs/manual-5.md)), and a reservation was guaranteed twice ([disasters-4](../bugs/disasters-4.md)). |
| Refuse only if the unmerged writes are the node's own. | Built. A write preceded another node's entry that it had seen ([disasters-5](../bugs/disasters-5.md)). |
| Refuse only while the bundle is in the directory. | Built. Moving the bundle to a stick lifted it ([disasters-4](../bugs/disasters-4.md)). |
| Accept the write, and make it depend on the unmerged entries. | Not built. It would fix the order, but the precheck would still pass on stock that this node has issued. |

The operator chooses this state with an option. The default order, merge and then follow, refuses no write, and
`acknowledge-loss --unmerged-writes` ends the refusal without any peer.

## `choose-chain` orders each abandoned write, except one that follows missing data

Ordering such a write at once confirmed an issue as `insufficient_stock`, ahead of the delivery that it had seen
([scale-3](../bugs/scale-3.md)). A confirmed outcome is final, and the hub cannot know whether another node has the delivery.

So the write is deferred. The command says so, `follow` refuses to discard the write, and a repeat with the missing bundle or
with `--allow-missing` orders it once, with its id. `a_write_that_follows_a_missing_entry_is_merged_only_if_that_is_allowed`
shows that.

## Any node imports a bundle, except one that starts after the node's chain ends

This concerns only an exporter that has no checkpoint, such as a device that has just installed a snapshot. A bundle that
starts at a later checkpoint was always refused for the gap.

| Option | Result |
| --- | --- |
| Store the entries until the chain is long enough. | The preview did. Another chain of that length released them, and an issue was confirmed as rejected ([backups-7](../bugs/backups-7.md), [disasters-2](../bugs/disasters-2.md)). |
| Skip the entries. | Not built. The import would report success, and the driver would erase the only copy that had left the site. |
| Store them with the position, and compare it later. | Not built. On a mismatch the node would have to drop writes that it had reported as imported. |

The refusal changes nothing, and the same file imports once the node has caught up, or on any hub of its chain.
