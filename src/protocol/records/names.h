// What the lease store remembers of a VM's name for good, after the VM's tombstone has been swept away.
#pragma once

#include <string_view>

#include "protocol/ports/lease_store.h"
#include "protocol/records/life_record.h"
#include "protocol/wire/submission.h"

namespace keel {

// A request without an id could be a late repeat of one that an earlier VM of the name has run.
Result<> check_names_its_vm(const Submission& submission, bool name_reused);

}  // namespace keel

namespace keel::names {

// Every delete gives the name a new *delete mark*, whether or not it finds a VM. A create lands only while
// the mark is the one that it first read, so no create outlives a delete. It is empty before the first.
void read_delete_mark(LeaseStore& leases, std::string_view name, Callback<std::string> done);
void renew_delete_mark(LeaseStore& leases, std::string_view name, Callback<> done);
Entry while_delete_mark_is(std::string_view name, std::string mark);  // A condition for `swap_if`.

// Whether a VM of this name may have taken requests. The sweeper notes it before it removes the tombstone.
// A store that had to be rebuilt may have lost both, and no disk has them. So in a new era every name counts
// as used, until an operator trusts the notes again.
void read_used(LeaseStore& leases, std::string_view name, Era era, Callback<bool> done);
void note_used(LeaseStore& leases, std::string_view name, Callback<> done);
void trust_notes(LeaseStore& leases, Callback<> done);

}  // namespace keel::names
