// What the names of headers and cookies say about credentials, for the gateway and for calls alike. Services
// name them as they like, but nearly always from the same few words.
#pragma once

#include <string>

namespace keel::credential_names {

// In lower case, and with dashes for underscores, which many servers take for the same.
std::string plain(std::string header);

// These take a header's plain name.
bool is_proof(const std::string& header);  // A server may answer 401 because of its value.
// It is a proof or names the caller, and is the same in each try.
bool is_credential(const std::string& header);
// No other caller can know its value, unlike that of a tenant's name or a balancer's cookie.
bool is_secret(const std::string& header);
bool is_set_by_proxy(const std::string& header);

// These take a cookie's name in lower case, and say that it only tells which server a balancer has chosen.
// A wrong yes from the first would show one caller's reply to another, so it knows fewer.
// Stored prints rest on both.
bool is_surely_a_balancers(const std::string& cookie);
bool seems_a_balancers(const std::string& cookie);  // Only for the prints of calls that 0.7.0 stored.

}  // namespace keel::credential_names
