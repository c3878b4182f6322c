#include "protocol/devices/state.h"

#include "base/overloaded.h"
#include "protocol/limits.h"

namespace keel {
namespace {

size_t size_of(const DeviceState::Seen& seen) { return seen.reply ? seen.reply->size() : 0; }

void forget_oldest_reply(DeviceState& state) {
  const RequestKey& key = state.closed.front();
  DeviceState::Client& client = state.clients[key.client];
  state.reply_bytes -= size_of(client.seen[key.number]);
  client.seen.erase(key.number);
  client.floor = std::max(client.floor.value_or(0), key.number);
  state.closed.pop_front();
}

void close_request(DeviceState& state, device::Replied& replied) {
  auto request = state.open.extract(replied.ticket);
  if (!request) return;
  DeviceState::Seen& seen = state.clients[request.mapped().client].seen[request.mapped().number];
  seen.closed = true;
  seen.reply = std::move(replied.reply);
  state.reply_bytes += size_of(seen);
  state.closed.push_back(std::move(request.mapped()));
  while (!state.closed.empty() && (state.closed.size() > limits::kRememberedReplies ||
                                   state.reply_bytes > limits::kRememberedReplyBytes)) {
    forget_oldest_reply(state);
  }
}

void remove_client(DeviceState& state, const std::string& name) {
  for (const auto& [number, seen] : state.clients[name].seen) state.reply_bytes -= size_of(seen);
  state.clients.erase(name);
  std::erase_if(state.closed, [&](const RequestKey& key) { return key.client == name; });
}

}  // namespace

void DeviceState::apply(DeviceEvent event) {
  std::visit(Overloaded{
                 [&](device::Taken& taken) {
                   clients[taken.key.client].seen[taken.key.number] = {taken.digest};
                   open[taken.ticket] = std::move(taken.key);
                 },
                 [&](device::Replied& replied) { close_request(*this, replied); },
                 [&](device::Floor& floor) {
                   clients[floor.highest_forgotten.client].floor = floor.highest_forgotten.number;
                 },
                 [&](device::ClientRemoved& removed) { remove_client(*this, removed.client); },
                 [&](device::Issued& issued) { swaps.push_back(std::move(issued.request)); },
                 [&](device::Learned& now) {
                   for (; learned < now.number && !swaps.empty(); ++learned) swaps.pop_front();
                   learned = now.number;
                 },
                 [&](device::Ceiling& now) { ceiling = now.number; },
                 [&](device::Printed& printed) {
                   console += printed.text;
                   if (console.size() > limits::kConsole) console.erase(0, console.size() - limits::kConsole);
                 },
                 [&](device::Ended& ended) { exit = ended.exit; },
                 [&](device::Halted& now) { halted = std::move(now.reason); },
                 [](device::SnapshotEnd&) {},
             },
             event);
}

void DeviceState::snapshot(const std::function<void(const DeviceEvent&)>& emit) const {
  for (const auto& [name, client] : clients) {
    if (client.floor) emit(device::Floor{{name, *client.floor}});
  }
  for (const RequestKey& key : closed) {
    const Seen& seen = *find(key);
    emit(device::Taken{0, key, seen.digest});
    emit(device::Replied{0, seen.reply});
  }
  for (const auto& [ticket, key] : open) emit(device::Taken{ticket, key, find(key)->digest});
  emit(device::Learned{learned});
  for (const SwapRequest& request : swaps) emit(device::Issued{request});
  emit(device::Ceiling{ceiling});
  emit(device::Printed{console});
  emit(device::Ended{exit});
  emit(device::Halted{halted});
  emit(device::SnapshotEnd{});
}

const DeviceState::Seen* DeviceState::find(const RequestKey& key) const {
  const auto client = clients.find(key.client);
  if (client == clients.end()) return nullptr;
  const auto seen = client->second.seen.find(key.number);
  return seen == client->second.seen.end() ? nullptr : &seen->second;
}

}  // namespace keel
