// Finds out how much of each lease store member's traffic passes a gate (gate.h).
#pragma once

#include <functional>
#include <map>

#include "base/time.h"
#include "net/address.h"
#include "net/http.h"

namespace keel::host {

struct Services;

// A gate answers a GET of this itself, with 200. A bare etcd answers 404.
inline constexpr const char* kGateTarget = "/keel-gate";

enum class Gating : uint8_t {
  silent,    // The member does not answer.
  none,      // It was set up before 0.4.0.
  inward,    // Only calls to it pass the gate, as in 0.4.0.
  ready,     // The gate can take etcd's calls too, but etcd has a key with which to make them itself.
  both_ways  // etcd has no key.
};

// The body of a gate's answer, and its meaning.
std::string_view gate_answer(Gating gating);
Gating gating_in(const Result<HttpResponse>& answer);

// What is wrong with a member that answers. Empty if nothing is.
std::string_view problem_of(Gating gating);

using GateCensus = std::map<Address, Gating>;

// On the core thread.
void ask_for_gates(const Services& services, Duration patience, const std::function<void(GateCensus)>& done);

}  // namespace keel::host
