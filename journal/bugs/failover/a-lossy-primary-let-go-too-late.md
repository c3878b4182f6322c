# A primary on a lossy or narrow link let go too late

Found by the simulator, as its developers, who are models, ran it: seeds 6608, 8912, 120056, 206312 and 212928 (19 to 75% loss), and 214992 (512 KiB/s).
Case: `primary-with-a-bad-link`. Answers took 3.0 to 3.4 s under loss, and 5 s on the narrow link.

| Cause | Fix | Test |
|---|---|---|
| Any message from a backup, even its search for the holder, had the holder renew there again | No renewal where a heartbeat is 700 ms overdue, beyond the round trip | `APrimaryThatHearsNoAnswersStopsRenewing` |
| One heartbeat that got through bought 1.5 s | While an answer is 350 ms overdue, heartbeats ask for 1 s | Seeds only |
| A backup's first answer named no outlet, as its ping had only just left, and a second might never come | It goes by the routine pings | `ABackupsFirstAnswerSaysWhichOutletsItReaches` |
| The link that brought an answer was free for that moment, which looked like the end of an outage | Both must be free | Seeds only |
| Each dip of the mean below the bar began the wait anew | Only a dip below half of it does | Seeds only |
| A backup's word on the other counted only if the holder had heard that one too (seed 1091200) | A fresh answer is enough | Seeds only |
| The one invitation to claim was held up for 2.5 s | Each backup that would do as well is invited | `APrimaryThatLetsGoNeedsOnlyOneOfItsInvitationsToArrive` |
| A sounding has its own turn on a narrow link, and took 50 ms while one checkpoint took 4 s | The bar is 20 ms once a commit has waited for 1 s | `APrimaryLeavesALinkThatIsTooNarrowForThem`, and for the opposite `LinksThatAreAllAsNarrowMoveNothing` |

Of 2,000 seeds that were made to put loss on a primary, 32 had an answer after more than 2.5 s before, and 2 after.
Loss is random, so no rule makes that share nil.

**Cost.** A primary whose uplink holds a commit up for 1.5 s loses its VM, if the backups' link is four times as quick. Two backups may race for one claim.
