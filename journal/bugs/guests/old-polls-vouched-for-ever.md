# Long polls that had ended kept their places

Found by the tester `tally`, a model. Case: `old-polls-vouch-for-ever`.

**How it showed.** A service had long polls for 12 s, and then only requests that slept and paid. 45 s later 70 of those were let in at once. The bank paused, the memory ran out, and 46 were paid and unanswered.

**Cause.** The places that polls earn lapsed once no slow request of any kind had ended for 15 s.

**Fix.** They lapse 15 s after the last request that counted as a poll.

**Cost.** Long polls lose their places 15 s after steady payments begin.

**Test.** `HeadroomTest.SleepersThatPayDoNotKeepThePlacesOfLongPolls`.
