# A number of a reassigned name ran again

**Found by** the tester clients, a model, from an earlier entry of this journal. Cases: `known-k29-an-assigned-and-retired-name-runs-again`.

**How it showed.** A name was given to another holder and later retired. The first holder's late repeat was paid again.

**Cause.** A retired name leaves its floor with its last owner alone.

**Fix.** `vm assign` marks a name that was in use, in an `Extension`, and such a name is never retired. `vm forget` removes the mark.

**Cost.** One entry for each reassigned name. Names that an earlier release reassigned have no mark.

**Not chosen.** Giving the floor to the first owner too would shut out its new names that count from 1.

**Test.** `ShortLivedNames.DoNotRetireOneThatHasHadAnotherOwner`.
