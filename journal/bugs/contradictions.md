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

## A refused new hub stayed a reader

The node enrols the reader only after every check has passed, and answers later transient failures with a 202. A failure after
that needs a new fact: another request has changed one of the members, the admin has lost its role, or another hub has a smaller plan.
The reader then kept its access, silently if the request had been answered with a 202.

- **Fix.** The request stays stored until the node has removed each of its readers that no other request has named. That entry lists no
  removed key, so a concurrent change of the reader prevails. The answer is the 409 `promotion_abandoned`, with `possibly_saved`.
- **Rejected.** Promoting only existing members breaks `member add KEY --role confirmer`, which every release documents. The two
  commands that would replace it leave the same reader, and nothing would remove it.
- **That fix was incomplete.** A node that had lost the `admin` role or its disk could not remove its reader. Nor did it if the hubs rejected its last entry.
- **Test.** `an_abandoned_promotion_removes_its_reader_and_is_not_reported_as_refused`.

### The chain records the sponsor

The reader's entry now marks it as the candidate of its admin. The change that takes that admin's role removes the candidate. The admin's node
removes each of its candidates that no request names, so it needs no stored state for that, and the state `is_abandoned` is deleted.

- **Rejected.** A lease that the leader expires would end a promotion whenever the admin's laptop is closed during a long download.
- **No node can do more.** A destroyed admin's node equals one that is offline and will complete the promotion. Removing that admin decides it.
- **Cost.** A running clone of the admin's node lacks the request, and removes the candidate. Adding the hub as a reader first avoids that.
- **Tests.** `a_candidate_loses_its_access_once_its_sponsor_has_lost_the_request` and `a_candidate_loses_its_access_with_the_admin_role_of_its_sponsor`.
