# Contradictions in the documents: resent counts, demotion and refused hubs

**Found by** a model that listed the documents' promises.

## A conflict's count could not be sent again

- **Symptom and cause.** It was a 400, because the parser refused the `observed_count_id` that the conflict shows.
- **Fix.** The parser drops that field and `observed_quantity`, so the node records both again. It also gives the count a stale
  `instance`, so the row needs a recount: stock may have moved since the shelf was counted. No rule or format changes.
- **Rejected.** Keeping `observed_quantity` corrects one error twice. Keeping both fields repeats `concurrent_count` for good.
- **Test.** `a_resent_count_sets_the_balance_once_and_requests_a_recount`.
- **Cost.** The row is flagged even if nothing has moved. Rules version 1 has no such flag.

## `POST /v1/members` demoted a hub by default

A role change that omitted `confirmer` could cost the quorum. The request now needs `demote=true`, as the command line needs `--demote`.
`commands_demote_a_confirmer_only_with_the_demote_option` covers both.

## A refused new hub can stay a reader

The node enrols the reader only after every check has passed, and answers later transient failures with a 202. A refusal after
that needs a new fact: another request has changed one of the members, the admin has lost its role, or another hub has a smaller plan.
The only way to undo the enrolment is a removal. That would override the other request, or need the lost role. It would also make
the documented repetition of the command a 400 `removed_key`. A 202 would promise a change that never completes.

Promoting only existing members was rejected: it breaks the documented `member add KEY --role confirmer`, and the two commands that replace it
leave the same reader. The answer is now the 409 `promotion_abandoned`, which names the reader and has `possibly_saved`. So every refusal has
changed nothing. The test is `a_request_that_has_added_a_reader_is_not_reported_as_refused`.
