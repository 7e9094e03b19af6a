# manual-8: the command that status suggests takes roles away

- **Found by** a model tester. A wiped admin's status printed a `member add` command with only `--role writer`.
- **Cause:** that node does not know its roles, and `member add` replaces them.
- **Fix:** status says to look the key up first. The only-admin warning says to list the roles that the member keeps.
- **Test:** `the_status_suggests_no_command_that_removes_a_role`.
