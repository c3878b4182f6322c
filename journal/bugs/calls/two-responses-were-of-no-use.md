# A 201's Location led nowhere, and a read with a large head never ended

Found by reading.

**How it showed.** Only a 3xx had its `Location` rewritten, so a guest could not follow a 201 or 202 to its payment. A GET whose response had over 16 KiB of headers
counted as a broken connection, and was sent again for as long as its caller waited.

**Fix.** Any response's `Location` is rewritten, from a service or a VM. A call that is no payment gets 502 for any response that cannot be read. A payment is still resent or in doubt.

**Tests.** `test_any_responses_location_leads_back_through_its_outlet`, `test_a_read_whose_response_cannot_be_read_is_not_sent_for_ever`.
