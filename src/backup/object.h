// The objects of a VM's backup, and their names. docs/internals/formats.md describes both.
#pragma once

#include <deque>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "backup/keys.h"
#include "protocol/network/rules.h"
#include "protocol/wire/backups.h"
#include "protocol/wire/checkpoint.h"

namespace keel::backup {

inline constexpr size_t kLargestObject = 256 * MiB;  // Whether compressed or not.

// Each VM that has ever been backed up has one.
struct VmFolder {
  static std::optional<VmFolder> parse(std::string_view text);
  std::string text() const;

  std::string name;
  VmId id;

  auto operator<=>(const VmFolder&) const = default;
};

using Hostnames = std::map<std::string, nlohmann::json>;  // With their settings, as the API takes them.

// What a restore needs beside the VM's images. Every object has it.
struct Description {
  ImageSizes sizes;
  std::map<std::string, std::string> labels;
  std::string prefer_site;
  bool runs = true;
  Hostnames hostnames;
  network::Rules network;

  // The rest is what the sender knew, and is no part of the VM. Objects of 0.5.0 lack it.
  std::string edition;                      // A later description of the VM sorts higher.
  std::optional<std::set<VmId>> namesakes;  // The other VMs that had had its name.
  int64_t latest_ms = 0;  // It may have been cut as late as this, where clocks were in dispute.

  bool operator==(const Description& other) const {
    return std::tie(sizes, labels, prefer_site, runs, hostnames, network) ==
           std::tie(other.sizes, other.labels, other.prefer_site, other.runs, other.hostnames, other.network);
  }
};

// It says all that a host needs to go on from the object, so a host never has to read one.
struct ObjectName {
  static std::optional<ObjectName> parse(std::string_view text);
  std::string text() const;  // Those of higher numbers sort first.
  std::string text_before_hash() const;

  bool is_whole() const { return base != 0; }
  BackupHead as_head() const { return {number, base, position, time_ms}; }
  // No clock has a part in this order.
  auto rank() const { return std::tuple(position.generation, position.number, number); }

  uint64_t number = 0;  // Above its parent's. Two senders may use the same.
  // The objects from this ancestor on give the VM exactly as it was at `position`. 0 if pages are still owed.
  uint64_t base = 0;
  Position position;
  int64_t time_ms = 0;
  uint64_t allowance_kib = 0;  // How much more may follow before a new base is due.
  std::string key_id;
  std::string parent;  // Its hash, or empty.
  std::string hash;
};

// An empty object, whose name sorts before any ObjectName.
struct Mark {
  enum class Kind : uint8_t {
    began,
    deleted,  // For the commands of 0.5.0, which know no later kind.
    ended,
    // The VM was lost, and the copy that replaced it was deleted before it could take over. So these objects
    // may be all that there is of it.
    set_aside,
  };

  static std::optional<Mark> parse(std::string_view text);
  std::string text() const;

  Kind kind{};
  int64_t time_ms = 0;
  // For the last two: how far the VM and its objects had come when the mark's writer stopped sending.
  Generation generation;
  uint64_t highest = 0;
  CheckpointNumber checkpoint = 0;
};

struct Contents {
  Description description;
  Bytes changes;  // Valid for the description's sizes.
};

std::string hash_of(std::string_view bytes);  // As an object's name has it.

// Gives the object's bytes, and sets the name's hash.
std::string seal(const VmFolder& vm, ObjectName& name, const VmKey& key, const Description& description,
                 const std::deque<Checkpoint>& changes);
Result<Contents> unseal(const VmFolder& vm, const ObjectName& name, const SecretKey& key,
                        std::string_view bytes);

}  // namespace keel::backup
