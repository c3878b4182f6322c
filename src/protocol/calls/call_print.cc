#include "protocol/calls/call_print.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>

#include "base/hash.h"

namespace keel {
namespace {

// A date such as Value-Date is part of a payment, so only those that say when a request was sent are here.
constexpr auto kVaryingNames = std::to_array<std::string_view>(
    {"idempotency-key", "date", "x-date", "x-amz-date", "x-goog-date", "x-ms-date", "v-c-date", "user-agent",
     "accept-encoding", "amz-sdk-request", "dpop", "newrelic", "x-goog-api-client"});
// Whole words of a name.
constexpr auto kVaryingWords = std::to_array<std::string_view>(
    {"-timestamp-",      "-signature-",     "-nonce-",     "-trace-",       "-traceid-",
     "-traceparent-",    "-tracestate-",    "-span-",      "-baggage-",     "-b3-",
     "-datadog-",        "-request-id-",    "-requestid-", "-correlation-", "-correlationid-",
     "-interaction-id-", "-invocation-id-", "-retry-",     "-retries-",     "-attempt-",
     "-attempts-",       "-timeout-",       "-telemetry-", "-user-agent-"});

// A plain token may name an account. One that signs the request is new with each date.
bool is_signed_authorization(const CallField& field) {
  if (!field.is("Authorization")) return false;
  const std::string value = boost::to_lower_copy(field.value);
  return value.find("signature=") != std::string::npos || value.find("nonce=") != std::string::npos;
}

bool is_compared(const CallField& field, const CallTerms& terms) {
  const std::string words = '-' + boost::to_lower_copy(field.name) + '-';
  const auto is_it = [&](std::string_view name) { return field.is(name); };
  const auto is_in_it = [&](std::string_view word) { return words.find(word) != std::string::npos; };
  return !is_it(terms.key_header) && std::ranges::none_of(terms.varying_headers, is_it) &&
         std::ranges::none_of(kVaryingNames, is_it) && std::ranges::none_of(kVaryingWords, is_in_it) &&
         !is_signed_authorization(field);
}

uint32_t hash_of(const CallField& field) {
  return static_cast<uint32_t>(hash64(field.value, hash64(boost::to_lower_copy(field.name))));
}

}  // namespace

CallPrint print_of(const CallRequest& request, const CallTerms& terms) {
  CallPrint print{.target = static_cast<uint32_t>(hash64(request.target, hash64(request.method))) | 1};
  for (const CallField& field : request.fields) {
    if (is_compared(field, terms)) print.all_fields += print.fields.emplace_back(hash_of(field));
  }
  return print;
}

std::string difference(const CallPrint& first, bool has_same_digest, const CallRequest& request,
                       const CallTerms& terms) {
  if (first.target == 0) return has_same_digest ? "" : "another method, path or body";
  const CallPrint second = print_of(request, terms);
  if (second.target != first.target) return "another method or path";
  if (!has_same_digest) return "another body";
  if (second.all_fields == first.all_fields) return "";
  const auto is_new = [&](const CallField& field) {
    return is_compared(field, terms) && std::ranges::count(first.fields, hash_of(field)) == 0;
  };
  const auto field = std::ranges::find_if(request.fields, is_new);
  const bool knows_each = !first.fields.empty() || first.all_fields == 0;
  return knows_each && field != request.fields.end() ? "another " + field->name : "other headers";
}

}  // namespace keel
