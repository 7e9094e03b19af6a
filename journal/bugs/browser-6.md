# browser-6: A card's first pages ignored a shared import marker

A model tester found it. A card of several pages listed a correction that the view had skipped, and omitted an issue.

**Cause.** An entry of another item created the marker. Only the last page detected that, by its balance.

**Fix.** The replay starts again with the site's entries as soon as it reads the absent marker of one of its conflicts, so no page has a line that depends on it.

**Test.** `every_page_of_a_card_follows_a_marker_that_guards_several_items`, where a count also hides the error from the last balance.

**Cost.** Such a card is read without the index.
