// The outcomes that a service is owed. A swap's outcome is owed from the moment when the swap is made until
// the program has *consumed* it, by reading the whole response. Kernels of 0.5.0 and 0.6.0 count some as
// owed for longer.
//
// The service's kernel keeps the set in the guest's memory, so every checkpoint has it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace keel {

inline constexpr size_t kMostOwedListed = 1024;
inline constexpr size_t kOwedValueBytes = 256;

// A swap is open until the kernel has taken its outcome. A call to an HTTP outlet is owed as a swap is. It is
// `made` with a status of 2xx, and with any other only `answered`.
enum class SwapVerdict : uint8_t { open, made, refused, answered, in_doubt };

struct OwedSwap {
  uint64_t serial = 0;  // Rises from 1 in one program's life, with each outcome that becomes owed.
  uint32_t outlet = 0;  // Its place in the program's list.
  uint64_t swap = 0;    // Its number in the outlet's stream, or 0 if that is not known.
  uint64_t number = 0;  // The program's own name for it.
  SwapVerdict verdict = SwapVerdict::open;
  std::string key;
  std::string value;  // Its first kOwedValueBytes.
  uint32_t value_size = 0;

  bool operator==(const OwedSwap&) const = default;
};

struct OwedList {
  std::vector<OwedSwap> swaps;     // The newest kMostOwedListed, by rising serial.
  uint64_t unlisted = 0;           // At most so many more are owed,
  uint64_t newest_unlisted = 0;    // and none of those has a higher serial than this.
  std::vector<OwedSwap> consumed;  // The latest that the program has had, up to kMostOwedListed, in no order.
};

struct Owing {
  // False for an old kernel, and for a program that is no service. All but `first_kernel` is then empty.
  bool known = false;
  bool first_kernel = false;  // The guest has the kernel of release 0.2.0.
  bool keeps_read = false;    // It has OwedList::consumed, which the kernel of 0.5.0 lacks.
  bool exit_replied = false;  // Its exit with 0 may have ended a response that the program had not finished.
  uint64_t newest = 0;        // The highest serial that is owed, or 0 if none is.
  uint64_t last = 0;          // The serial of the latest to become owed, or 0 if it has made no swap.
  uint64_t acknowledges = 0;  // The program has acknowledged what it inherited, up to this serial.
  std::optional<OwedList> list;

  // The kernel was stopped just as it made one, so its counts may lack that.
  bool is_amid_payment() const { return newest > last; }
};

// An outcome that an earlier program was still owed at its end. Its serial rises over the VM's whole life.
struct InheritedSwap : OwedSwap {
  std::string outlet_name;
  uint64_t count = 0;  // If not 0, this only stands for so many that are not listed.
  // With a `count`, the key says which TCP connection it stands for, if any.
  bool is_unsafe_to_repeat = false;  // As in Debt.
};

}  // namespace keel
