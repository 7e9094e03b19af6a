# lifecycle-10: repeating `member remove` removes another member

- **Found by** a model tester, with the 0.1.0 names `"tablet-7 "` and `"tablet-7"`.
- **Cause.** A name was cleaned once no present member had its spelling.
- **Fix.** The spelling of a removed member is kept too. A new member that is added with that exact spelling keeps it.
- **Test.** The end of `names::a_removed_member_with_an_unclean_stored_name_is_readmitted_by_either_spelling`.
