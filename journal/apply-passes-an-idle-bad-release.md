# An apply passes a bad release that no request has reached

Still open. Listed from reading by the tester `journal`, and shown by the tester `services`, both models, with the case `k33-apply-passes-an-idle-bad-release`: exit 0, and then 500 from all three VMs.

Until a payment comes, that release and a good one look the same: both listen, and neither has a health path.

| Idea | Why not |
|---|---|
| Send a request of Keel's own, or replay a client's | Keel cannot know what is harmless. A replay on a copy has no bank to answer it |
| Wait for a client's request, or exit with 5 without one | No good release could be applied to a quiet service either, which the manual allows |

What was done narrows it. A group's trial is now a VM that has had requests, if there is one, every new program stays under watch until the command exits, and the command names the services that no request has tried.

**Test.** `test_a_bad_release_that_no_request_has_reached_does_not_pass` in `tests/test_rollouts.py`, which is expected to fail.
