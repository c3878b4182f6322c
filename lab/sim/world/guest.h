// The program that every simulated VM runs. Its whole state is in its images, and it draws fresh randomness,
// so running an epoch again gives a different one. It checks what it is given against its own state.
#pragma once

#include <bit>
#include <map>

#include "protocol/ports/program.h"
#include "sim/check/audit.h"

namespace keel::sim {

// The body of a request.
struct Order {
  enum class Kind : uint8_t { echo, settle, exit, call, relay };

  uint32_t id = 0;  // Below kMaxOrders, and unique for its VM.
  Kind kind = Kind::echo;
  uint32_t pages = 0;   // To dirty on the way.
  uint32_t outlet = 0;  // Counted round the program's list. For a call, a CallOrder. For a relay, its hops.
};

// A relay calls the next VM of its ring, which does the same for so many hops. Each answers only after its
// call.
inline constexpr uint32_t kMostHops = 4;

struct CallOrder {
  uint32_t payment : 26 = 0;
  bool keyed : 1 = false;  // Which HTTP outlet it goes to.
  bool reads : 1 = false;
  bool own_key : 1 = false;
  bool gives_up : 1 = false;  // At once, and never reads the response.
  bool to_vm : 1 = false;
  bool settles : 1 = false;  // That VM answers only after a swap.

  uint32_t pack() const { return std::bit_cast<uint32_t>(*this); }
};

struct Habits {
  Duration stirs_every{};  // How often it acts with no request to prompt it, on average. 0: never.
  uint32_t pages = 1;      // The most that it dirties each time.
  uint32_t places = 24;    // How many pages of each image it ever writes.
  double swaps = 0;        // The chance that it also issues a swap.
  uint32_t padding = 0;  // The most that it adds to a reply, so that the state image grows and is rewritten.
  std::string quiet_vm;  // This one acts only on requests.
  std::string service_vm;       // This one has an HTTP port, so its rehearsals get made-up outcomes.
  uint32_t response_bytes = 0;  // That it adds to its response to another VM.
  bool never_rests = false;     // So it never says that it has consumed the outcome of a call.
  bool relays = false;          // Every call is a relay's, whose payment also counts the hops that are left.
  std::string call_headers;     // That it adds to each call, each as "NAME:VALUE\n".
  std::string call_prefix;      // That it puts before a call's body.
  bool runs_no_calls = false;   // Its kernel turns those of other VMs away.
};

inline constexpr uint32_t kMaxOrders = kPageSize * 8;
inline constexpr size_t kMaxOpenSwaps = 126;  // At each outlet.

enum class Crashes : uint8_t { never, always, after_rehearsal };

// What a program does before it takes any input, and at its end.
struct Prelude {
  uint32_t steps = 0;                // Each writes to memory and disk, and may issue a swap.
  Crashes crashes = Crashes::never;  // In the last of them.
  uint8_t stop_steps = 3;  // It takes these after SIGTERM, and then exits. With 0 it ignores the signal.
  uint8_t stop_swaps = 0;  // If not 0, the first of them issues a swap.
  uint8_t terminated = 0;
};

NewProgram load_program(Simulation& sim, Audit& audit, const ImageSizes& sizes, Prelude prelude = {});
// Nothing unless the file is the one that `program` came with.
std::optional<Prelude> prelude_in(std::string_view executable, const Program& program);

// Whether a guest with this first disk block has ever taken the order.
bool has_taken(std::string_view first_block, uint32_t order);
// A callee notes another VM's payment as this order.
constexpr uint32_t order_for_payment(uint32_t payment) { return kMaxOrders - 1 - payment; }

class Guest {
 public:
  Guest(Simulation& sim, Audit& audit, const Habits& habits, VmId vm, ImageSizes sizes,
        std::vector<SwapNumbers> outlets)
      : sim_(sim), audit_(audit), habits_(habits), vm_(vm), sizes_(sizes), outlets_(std::move(outlets)) {}

  void load(Space space, uint32_t page, std::string_view bytes);
  uint64_t digest(Space space) const { return digests_[static_cast<size_t>(space)]; }

  // Running.
  void take(const GuestInput& input);
  void take_packet(std::string_view record);
  void scribble(uint32_t pages);
  void swap_unasked();
  bool in_prelude();
  void step_prelude(bool rehearsal);
  void terminate();
  bool stopping();
  void step_stop();
  void lay_root();
  void say_up();

  bool has_run() const { return epoch_id_ != 0; }
  bool has_output() const {
    return epoch_.uses_outlet() || !epoch_.replies.empty() || epoch_.up || epoch_.root_laid ||
           !packets_.empty() || exited();
  }
  bool exited() const { return epoch_.exit.has_value(); }
  size_t dirty_bytes() const { return dirty_.size() * kPageSize; }
  // Ends the epoch. One in which the guest has not run is empty, and has no id.
  std::pair<EpochId, Epoch> cut();

 private:
  struct Page {
    std::array<char, kPageSize> bytes{};
    uint64_t sum = 0;
  };
  struct Extent {
    size_t begin = kPageSize;
    size_t end = 0;
  };
  using PageId = std::pair<Space, uint32_t>;

  void begin_epoch();
  void take_request(const GuestRequest& request);
  void take_call(const GuestRequest& request);
  bool note_taken(uint32_t order);  // False if it has been before.
  void take_outcome(const Outcome& outcome);
  void make_call(uint32_t order, CallOrder how);
  void relay(uint64_t ticket, uint64_t order, uint32_t payment);
  void end_relay(uint32_t slot);
  void take_answer(const CallAnswer& answer);
  void issue_swap(uint32_t outlet, uint64_t ticket, uint64_t order);
  void reply(uint64_t ticket, uint32_t order, std::string_view text);
  void respond(uint64_t ticket, uint32_t payment);
  char* change(PageId id, size_t offset, size_t size);
  template <class T>
  T read(PageId id, size_t offset);
  template <class T>
  void write(PageId id, size_t offset, const T& value);
  void resum(PageId id, Page& page, uint64_t sum);

  Simulation& sim_;
  Audit& audit_;
  const Habits& habits_;
  VmId vm_;
  ImageSizes sizes_;
  std::vector<SwapNumbers> outlets_;
  std::map<PageId, Page> pages_;
  std::array<uint64_t, 2> digests_{};
  std::map<PageId, Extent> dirty_;
  EpochId epoch_id_ = 0;
  EpochId previous_ = 0;
  Epoch epoch_;
  std::string packets_;
};

}  // namespace keel::sim
