// A client's request to a VM's inbox, and what an operator may learn of its clients.
#pragma once

#include <boost/describe/enum.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"

namespace keel {

// The one name that is nobody's: each owner has its own numbers and replies under it.
inline constexpr std::string_view kCommonClient = "keel";

// The numbers whose replies one sender still awaits. See state/awaited.h.
struct Awaits {
  uint64_t session = 0;           // The sender draws it at random.
  uint64_t serial = 0;            // Rises with each change of its list.
  std::vector<uint64_t> numbers;  // In rising order.
};

// A request with this runs once under its key, whatever its client, number and body are on each try.
struct Idempotency {
  std::string key;                         // With the name of its exposure, as it is unique in the VM.
  std::string fingerprint;                 // A secure hash of all that a repeat must have the same.
  Duration lifetime{};                     // For which the key is kept after the reply.
  std::vector<uint32_t> freeing_statuses;  // A reply with one of these had no effect, and frees the key.
  // See key_binding.h. It is kept from the eighth level, and takes the fingerprint's place if both have one.
  std::string binding;
  Duration held_for{};  // By hosts, since the first of them got the request.
  // Hashes by which the room for keys is shared out. A gateway of 0.5.0 leaves them 0.
  uint32_t address = 0;
  uint32_t caller = 0;      // Of the address and the credentials.
  bool only_reads = false;  // It keeps no key, but is a repeat if an earlier level has kept one for it.
};

// Which of a hostname's records a gateway has gone by.
struct HostnameEdition {
  std::string hostname;
  int64_t changed_ns = 0;  // Rises with each change.
};

// What a VM must know of such a record. See devices/hostname_table.h.
struct HostnameTerms {
  HostnameEdition edition;
  Duration key_lifetime{};
  std::vector<uint32_t> freeing_statuses;
  std::string record;  // All of it, for hosts whose copy is older. Empty if the VM had no room for it.
};

std::string encode_hostname_terms(const HostnameTerms& terms);
HostnameTerms decode_hostname_terms(std::string bytes);  // Empty for the answer of a primary of 0.7.0.

struct Submission {
  std::string vm;
  std::string client;
  uint64_t number = 0;
  std::string body;
  std::string owner;  // From the certificate that the client showed to the first host.
  VmId vm_id;         // If given, no other VM of that name runs it.
  std::string tag;    // If given, the same number with another tag is another request.
  // Of that certificate, so that the primary can tell whether it is revoked. An older host gives neither.
  std::string serial;
  int64_t issued_ns = 0;
  std::optional<Awaits> awaits;
  // It runs nothing, and asks for the client's Numbering.
  bool is_question = false;
  bool id_is_the_hosts = false;  // The client gave no `vm_id`, and the first host has filled it in.
  std::optional<Idempotency> idempotency;
  std::optional<HostnameEdition> came_by;  // A gateway of 0.7.0 does not say.
  // With a question, which the VM then answers with the latest terms that it has, once they are committed.
  std::optional<HostnameTerms> terms;
  // Not sent. What an earlier try with its key was answered, which need not cross a link again.
  Bytes reply_at_hand;

  void count_wait(Duration wait) {
    if (idempotency) idempotency->held_for += wait;
  }
};

// What a sender must know to number a new request. Its own clock may be behind an earlier sender's.
struct Numbering {
  VmId vm;
  std::optional<uint64_t> floor;
  std::optional<uint64_t> last_number;  // The highest that the VM knows of under the name.
  bool name_reused = false;  // An earlier VM may have had this one's name, and run any of its numbers.
};

std::string encode_numbering(const Numbering& numbering);
Result<Numbering> decode_numbering(std::string bytes);

// A swap that the guest made for a request, as far as Keel can tell.
struct TiedSwap {
  std::string outlet;
  uint64_t number = 0;
  std::string key;
  bool alone = false;           // The guest can have issued it for no other request.
  std::optional<bool> swapped;  // Once the guest has taken its outcome.
};

// What a VM's committed state says of one request.
struct Fate {
  enum class State : uint8_t { not_run, queued, taken, replied, abandoned, too_old };
  BOOST_DESCRIBE_NESTED_ENUM(State, not_run, queued, taken, replied, abandoned, too_old)

  State state = State::not_run;
  std::string owner;  // Of the client's name.
  std::optional<std::string> reply;
  std::vector<TiedSwap> swaps;
  std::string doubt;  // Why `not_run` shows only that the VM has no record of it. Empty if it is proof.
};

// One that is admitted and not yet answered.
struct OpenRequest {
  std::string client;
  uint64_t number = 0;
  std::string owner;
  bool taken = false;
  Duration age{};       // On this holder.
  std::string request;  // See http_guest::method_and_path. Empty too if an earlier holder admitted it.
  std::string key;      // As in Idempotency.
};

// Those that match all that is given.
struct RequestFilter {
  std::optional<std::string> client;
  std::optional<uint64_t> number;
  std::optional<std::string> owner;

  bool matches(const std::string& its_client, uint64_t its_number, const std::string& its_owner) const {
    return (!client || client == its_client) && (!number || number == its_number) &&
           (!owner || owner == its_owner);
  }
};

struct ClientStatus {
  std::string name;
  std::string owner;
  std::optional<uint64_t> floor;
  std::optional<uint64_t> last_number;
  size_t replies = 0;
  size_t open_requests = 0;
};

struct ClientPage {
  std::vector<ClientStatus> clients;
  std::optional<std::string> next;  // Where the following page begins, if there is one.
};

}  // namespace keel
