// Any bytes, as a segment and as the entries of a sound frame, give an error or a ledger that works.
#include "bank/ledger.h"
#include "bank/log_format.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace keel;
  using namespace keel::bank;
  const Bytes input(std::string(reinterpret_cast<const char*>(data), size));
  if (const auto frame = decode_frame(input, 0, 0)) KEEL_ASSERT(frame->end() <= size);

  FrameHeader header;
  const auto frame = decode_frame(Bytes(encode_frame(header, input.view())), 0, 0);
  KEEL_ASSERT(frame && frame->entries == input);
  Ledger ledger([](const AuditEntry&) {});
  for (const AuditEntry& entry : decode_entries(*frame).value_or(std::vector<AuditEntry>{})) {
    if (!ledger.replay(entry)) break;
    if (const auto opened = ledger.open(entry.stream, entry.token); opened && !opened->outcomes.empty()) {
      KEEL_ASSERT(opened->outcomes.back().number == opened->last_applied);
    }
  }
  return 0;
}
