// What an inbox keeps in Extension events, which a holder of an older release only carries along.
#pragma once

#include "protocol/state/journal.h"

namespace keel::inbox_notes {

uint64_t hash_of_tag(std::string_view tag);  // 0 for none.
// That of the tag with which the request under a key was admitted.
uint64_t tag_of(const DeviceState& state, const RequestKey& key);
void set_tag(Journal& journal, const RequestKey& key, const std::string& tag);
// Looks at the few tags after `cursor`, and drops those that are not `needed`.
void sweep_tags(Journal& journal, std::string& cursor, const std::function<bool(const RequestKey&)>& needed);

// The latest requests that an operator ended after the guest had taken them. No epoch shows that the guest
// has heard of one, so every machine is told of them all. A ticket is never used again, so that is harmless.
std::vector<uint64_t> ended_tickets(const DeviceState& state);
void add_ended_tickets(Journal& journal, const std::vector<uint64_t>& tickets);

// Of a request that the guest has open. A small one's is not kept, and counts as 0.
size_t body_size(const DeviceState& state, uint64_t ticket);
void set_body_size(Journal& journal, uint64_t ticket, size_t size);
void sweep_body_sizes(Journal& journal);  // An older holder leaves those of the requests that it closes.

// The names that have passed from one owner to another.
std::vector<std::string> reassigned_names(const DeviceState& state);
void set_reassigned(Journal& journal, const std::string& name, bool reassigned);

// The highest number that a name had used when it was forgotten. It binds every later owner of the name.
Floor forgotten_floor(const DeviceState& state, const std::string& name);
void raise_forgotten_floor(Journal& journal, const std::string& name, Floor floor);
size_t count_forgotten(const DeviceState& state);

// What retired names have left to an owner's new ones, once names are in pages. The empty owner's binds all.
Floor inherited_floor(const DeviceState& state, const std::string& owner);
void raise_inherited_floor(Journal& journal, const std::string& owner, Floor floor);

// The highest floor of the names that were retired without a note of their owner, as below the ninth level.
// Any new name may be one of those, so it binds all clients. It is every floor until it has been fixed.
Floor ownerless_floor(const DeviceState& state);
void fix_ownerless_floor(Journal& journal, Floor floor);

// As in the VM's record, which a rebuild of the lease store may have to make from the replicas alone.
bool is_name_reused(const DeviceState& state, VmId vm);
void note_name_reused(Journal& journal, VmId vm);
// Likewise, the copy that has taken the VM's place. Empty for none.
std::string replaced_by(const DeviceState& state, VmId vm);
void note_replaced(Journal& journal, VmId vm, const std::string& copy);

// Whether another VM's state has ever depended on this one's.
bool was_called(const DeviceState& state);
void note_called(Journal& journal);

}  // namespace keel::inbox_notes
