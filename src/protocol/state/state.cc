#include "protocol/state/state.h"

#include "base/overloaded.h"
#include "protocol/limits.h"
#include "protocol/state/extension_kinds.h"

namespace keel {

void StreamState::apply(device::Learned event) {
  for (; learned < event.number && !swaps.empty(); ++learned) swaps.pop_front();
  learned = event.number;
}

const StreamState& DeviceState::stream(const std::string& outlet) const {
  static const StreamState kUnused;
  const auto found = streams.find(outlet);
  return found == streams.end() ? kUnused : found->second;
}

OutletNames DeviceState::outlets_in_use() const {
  OutletNames names = program ? swap_outlets_in(program->environment) : outlets;
  for (const auto& [name, stream] : streams) {
    if (!stream.swaps.empty()) add_missing(names, {name});
  }
  return names;
}

void DeviceState::apply(DeviceEvent event) {
  std::visit(Overloaded{
                 [&](device::Taken& taken) { open[taken.ticket] = std::move(taken); },
                 [&](device::Replied& replied) {
                   const auto taken = open.extract(replied.ticket);
                   if (!taken) return;
                   const RequestKey& key = taken.mapped().key;
                   Replies::Reply reply{taken.mapped().digest, std::move(replied.reply)};
                   awaited.lists(key) ? awaited.keep(key, std::move(reply))
                                      : replies.add(key, std::move(reply));
                 },
                 [&](device::Filed& filed) { open.erase(filed.ticket); },
                 [&](device::TableMarks& marks) { tables[marks.table] = marks; },
                 [&](device::TableEnd& moved) {
                   if (const auto marks = tables.find(moved.table); marks != tables.end())
                     marks->second.end = moved.end;
                 },
                 [&](Replies::Saved& saved) { replies = Replies(std::move(saved)); },
                 [&](ClientTable::Owners& owners) { replies.load_owners(owners); },
                 [&](device::Claimed& claimed) { replies.claim(claimed.client, claimed.owner); },
                 [&](ClientTable::Retired& retired) { replies.retire(retired); },
                 [&](device::ClientRemoved& removed) { replies.remove_client(removed.client); },
                 [&](device::OnOutlet& on) {
                   std::visit([&](auto& inner) { streams[on.outlet].apply(std::move(inner)); }, on.event);
                 },
                 [&](auto& alone) { streams[kDefaultOutlet].apply(std::move(alone)); },
                 [&](device::Salvaged& now) { unchecked = now.unchecked; },
                 [&](device::Printed& printed) {
                   console += printed.text;
                   if (console.size() > limits::kConsole) console.erase(0, console.size() - limits::kConsole);
                 },
                 [&](device::Ended& ended) { exit = ended.exit; },
                 [&](device::Halted& now) { halted = std::move(now.reason); },
                 [&](Program& now) {
                   outlets = outlets_in(now.environment);
                   for (const std::string& outlet : swap_outlets_in(now.environment))
                     streams.try_emplace(outlet);
                   program = std::move(now);
                 },
                 [&](device::Starting& starting) { up_after = starting.up_after; },
                 [&](device::Restarted& restarted) {
                   std::erase_if(restarts, [&](const auto& past) { return past.id == restarted.id; });
                   restarts.push_back(std::move(restarted));
                   if (restarts.size() > limits::kRememberedRestarts) restarts.pop_front();
                 },
                 [&](device::NeedsLevel& now) { needed_level = now.level; },
                 [&](device::ManyOutlets&) { many_outlets = true; },
                 [](device::SnapshotEnd&) {},
                 [&](device::Import& now) { import = now; },
                 [&](device::Held& now) { origin = std::move(now.origin); },
                 [&](device::Extension& now) {
                   if (now.kind == extension::kAwaited)
                     return awaited.apply(now.key, now.value, has_paged_clients() ? nullptr : &replies);
                   if (now.kind == extension::kAwaitedInPages) return awaited.apply_place(now.key, now.value);
                   extensions.set({now.kind, std::move(now.key)}, std::move(now.value));
                 },
             },
             event);
}

void DeviceState::snapshot(const std::function<void(const DeviceEvent&)>& emit) const {
  emit(replies.save());
  emit(replies.clients().save_owners());
  for (const auto& [session, list] : awaited.sessions()) {
    auto [key, value] = Awaited::encode(session, list);
    emit(device::Extension{extension::kAwaited, std::move(key), std::move(value)});
  }
  // Any ticket will do, as none is open yet.
  awaited.each_reply([&](const RequestKey& key, const Awaited::Reply& reply) {
    if (reply.place) {
      auto [name, value] = Awaited::encode(key, reply.digest, *reply.place);
      return emit(device::Extension{extension::kAwaitedInPages, std::move(name), std::move(value)});
    }
    emit(device::Taken{0, key, reply.digest});
    emit(device::Replied{0, reply.text});
  });
  for (const auto& [ticket, taken] : open) emit(taken);
  for (const auto& [table, marks] : tables) emit(marks);
  for (const auto& [outlet, stream] : streams) {
    emit(device::OnOutlet{outlet, device::Learned{stream.learned}});
    for (const SwapRequest& request : stream.swaps) emit(device::OnOutlet{outlet, device::Issued{request}});
    emit(device::OnOutlet{outlet, device::Ceiling{stream.ceiling}});
    emit(device::OnOutlet{outlet, stream.inherited});
    emit(device::OnOutlet{outlet, stream.exported});
  }
  emit(device::Salvaged{unchecked});
  if (program) emit(*program);
  emit(device::Starting{up_after});
  for (const device::Restarted& restarted : restarts) emit(restarted);
  emit(device::Printed{console});
  emit(device::Ended{exit});
  emit(device::Halted{halted});
  emit(import);
  emit(device::Held{origin});
  for (const auto& [name, value] : extensions) emit(device::Extension{name.first, name.second, value});
  if (needed_level != 0) emit(device::NeedsLevel{needed_level});
  if (many_outlets) emit(device::ManyOutlets{});
  emit(device::SnapshotEnd{});
}

}  // namespace keel
