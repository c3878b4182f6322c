// A VM's console: one run of bytes for the VM's whole life, each with its offset. The journal has the last
// 64 KiB, which every takeover loads. Older text goes to a ring of pages in the state image, which are read
// only for whoever asks.
#pragma once

#include "protocol/devices/device.h"
#include "protocol/devices/secrets.h"

namespace keel {

struct ConsoleCursor {
  uint64_t series = 0;  // Rises with each forced recovery, after which offsets may be used again.
  uint64_t offset = 0;

  bool operator==(const ConsoleCursor&) const = default;
};

struct ConsoleQuery {
  std::optional<ConsoleCursor> after;  // Nothing for the last 64 KiB.
  // For a host's files. It passes over what is filed, and each byte of the text stands at its offset.
  bool to_file = false;
};

struct ConsoleText {
  VmId vm;
  std::string text;
  uint64_t offset = 0;
  ConsoleCursor next;
  uint64_t skipped = 0;  // Bytes that were asked for, and are no longer kept.
  uint64_t undone = 0;   // Bytes before the query's cursor that a forced recovery has given up.
  uint64_t earlier = 0;  // Bytes that are kept before the text,
  uint64_t later = 0;    // and after it.
  bool closed = false;   // The program that wrote its end will add nothing to that line.
};

// Of a VM that has a replica on this host.
struct ConsoleEnd {
  VmId vm;
  std::string name;
  std::optional<Generation> primary;  // The rest is known only if the host is that.
  uint64_t offset = 0;                // It may not be committed yet.
  bool exited = false;

  bool operator==(const ConsoleEnd&) const = default;
};

class Console final : public Device {
 public:
  static constexpr size_t kMostAtOnce = 1 * MiB;

  // A text that lacks its start until `complete` has had these pages of the state image.
  struct Reading {
    ConsoleText text;
    std::vector<uint32_t> pages;
  };

  explicit Console(Journal& journal) : journal_(journal) {}

  // Unless the text is its program's `last`, an end that may be the start of a secret waits for the rest.
  void print(std::string_view text, const Secrets& secrets, bool last);
  // A line of Keel's own, which may come in the middle of the program's.
  void say(std::string_view line);
  void begin_series(Generation generation);
  bool has_later_series() const;
  // Hosts' files need nothing before this again. It causes no checkpoint, and goes with the next.
  void note_filed(ConsoleCursor cursor);

  bool take(Epoch& epoch, Secrets& secrets) override;
  std::string record(CheckpointNumber number) override;
  void check() const override;

  uint64_t end() const;
  Reading read(const ConsoleQuery& query) const;
  // `pages` were read after the reading's checkpoint had reached the images.
  Result<ConsoleText> complete(Reading reading, std::string_view pages) const;

 private:
  uint64_t journal_start() const;
  uint64_t oldest() const;
  void keep(std::string text);  // Whatever else recorded device::Printed would shift the offsets.

  Journal& journal_;
  std::optional<uint64_t> filed_;
  std::string changes_;
};

}  // namespace keel
