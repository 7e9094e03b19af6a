# name-leads: Wrong names that gave no error

Model testers listed these as leads on 2dee6307.

| How it showed | Fix | Test |
| --- | --- | --- |
| A report, card or stocktake sheet of a mistyped site was empty, with exit code 0. | The command fails if its result is empty and the node knows no such site. | `a_report_of_an_unknown_site_fails` |
| `recall --hold` with an item's name or barcode, or a lot in another case, said "on hold" and held nothing. | It refuses an unknown item, and a lot that differs from a present one only by case. | `a_recall_holds_no_mistyped_item_or_lot` |
| A filter with an uncleaned name chose a spelling for each page, so a list could mix two. | The first row of the whole list decides. | `all_pages_select_one_spelling` |
| An account or member named `..` could not be removed, because a URL drops that segment. | New ones are refused. | `a_name_that_no_url_can_remove_is_refused` |

The cause of the first two is that reads and holds accept any name. A hold of an item that the node has never seen now needs `kumo write`.
