#include "protocol/wire/wire.h"

#include "base/hash.h"
#include "base/overloaded.h"
#include "protocol/wire/wire_schema.h"

namespace keel {

Flow flow_of(const Message& message) {
  // VM ids are random, so these small numbers name no VM's flow.
  enum : uint64_t { kProbes = 1, kReports };
  const auto copy = [](const Route& route) { return Flow{Lane::data, ~route.vm.value, true}; };
  const auto inbox = [](const std::string& vm) { return Flow{Lane::data, hash64(vm)}; };
  const auto packets = [](uint64_t id) { return Flow{Lane::packets, id}; };
  return std::visit(
      Overloaded{
          [](const Append& append) {
            return Flow{Lane::data, append.route.vm.value, false, append.hurry != 0};
          },
          [](const DataProbe&) {
            return Flow{Lane::data, kProbes};
          },
          [](const Sounding&) {
            return Flow{Lane::data, kProbes};
          },
          [&](const Submit& submit) { return inbox(submit.submission.vm); },
          [&](const Submitted& submitted) { return inbox(submitted.name); },
          // Neither may pass the Submit or the Submitted that it is about.
          [&](const Remind& remind) { return inbox(remind.name); },
          [&](const Missing& missing) { return inbox(missing.name); },
          [](const Surveyed&) {
            return Flow{Lane::data, kReports};
          },
          [&](const CopyCompare& compare) { return copy(compare.route); },
          [&](const CopySums& sums) { return copy(sums.route); },
          [&](const CopyPages& pages) { return copy(pages.route); },
          [&](const PagesFound& found) { return copy({found.vm}); },
          // An announcement shows that the lane works, so it must not wait behind its VM's packets.
          [&](const network::Announcement& said) { return packets(~said.vm.value); },
          [&](const network::Attachment& attachment) { return packets(attachment.vm.value); },
          [&](const network::Inbound& inbound) { return packets(inbound.vm.value); },
          [&](const network::Outbound& outbound) { return packets(outbound.vm.value); },
          [](const auto&) { return Flow{}; },
      },
      message);
}

std::vector<Bytes> encode_message(const Message& message) {
  protobuf::Writer writer;
  writer.put_body(message);
  return std::move(writer).pieces();
}

Result<Message> decode_message(Bytes bytes) {
  Result<Message> message = protobuf::decode<Message>(std::move(bytes));
  // Here the bytes are still in the cache, and the core is spared.
  if (auto* append = message ? std::get_if<Append>(&*message) : nullptr)
    append->reach = reach_of(append->checkpoints);
  return message;
}

}  // namespace keel
