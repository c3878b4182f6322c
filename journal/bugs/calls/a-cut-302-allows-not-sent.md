# A 302 that was cut short allows not-sent

**Found by** a tester (a model).

**How it showed.** `--as not-sent` passed without `--without-proof`, and the keyed retry was sent again.

**Cause.** The sender counts as having reported, and the resolution is refused only for a success or a 303.

**Fix.** A sender that got such a redirect gives no proof, as was already so for a former holder's late report.

**Cost.** None.

**Tests.** `test_a_call_whose_redirect_was_cut_short_was_sent`, and tests/test_late_reports.py for the late report.
