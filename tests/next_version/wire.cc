// Every message has a new field, and there is a new message.
#define encode_message encode_present_message
#include "protocol/wire/wire.cc"  // NOLINT(bugprone-suspicious-include)
#undef encode_message

namespace keel {
namespace {

constexpr int kNewNumber = 1000;
constexpr int kAnswersForEachNew = 50;

}  // namespace

std::vector<Bytes> encode_message(const Message& message) {
  // The new one takes the place of an acknowledgement, which may be lost in any case.
  thread_local int answers = 0;
  const bool replaced = std::holds_alternative<Appended>(message) && ++answers % kAnswersForEachNew == 0;
  const std::string present = protobuf::encode(message);
  std::string_view rest = present;
  const protobuf::Field chosen = protobuf::take_field(rest).value();
  protobuf::Writer added;
  added.put(kNewNumber, std::string("new"));
  protobuf::Writer whole;
  whole.put(replaced ? kNewNumber : static_cast<int>(chosen.number),
            std::move(added).flat().append(chosen.bytes));
  return std::move(whole).pieces();
}

}  // namespace keel
