#include "protocol/calls/call_print.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "base/hash.h"

namespace keel {
namespace {

// A date such as Value-Date is part of a payment, so only those that say when a request was sent are here.
constexpr auto kVaryingNames = std::to_array<std::string_view>(
    {"idempotency-key", "date", "x-date", "x-amz-date", "x-goog-date", "x-ms-date", "v-c-date", "user-agent",
     "accept-encoding", "amz-sdk-request", "dpop", "newrelic", "x-goog-api-client", "referer"});
// Whole words of a name.
constexpr auto kVaryingWords = std::to_array<std::string_view>(
    {"-timestamp-",      "-signature-",     "-nonce-",     "-trace-",       "-traceid-",
     "-traceparent-",    "-tracestate-",    "-span-",      "-baggage-",     "-b3-",
     "-datadog-",        "-request-id-",    "-requestid-", "-correlation-", "-correlationid-",
     "-interaction-id-", "-invocation-id-", "-retry-",     "-retries-",     "-attempt-",
     "-attempts-",       "-timeout-",       "-telemetry-", "-user-agent-"});

// Of a signed Authorization, whose other parameters name the account.
constexpr auto kVaryingParameters = std::to_array<std::string_view>(
    {"signature", "nonce", "cnonce", "nc", "response", "timestamp", "ts", "mac", "created", "expires",
     "oauth_signature", "oauth_nonce", "oauth_timestamp"});
// How the names of load balancers' cookies begin. Any other may name a session, and so an account.
constexpr auto kBalancersCookies = std::to_array<std::string_view>(
    {"awsalb", "awselb", "gclb", "gcilb", "arraffinity", "applicationgatewayaffinity", "bigipserver", "__cf",
     "_cfuvid", "serverid", "ingresscookie", "incap_ses", "nsc_"});

// Without the parts that are new with each try.
std::string lasting_value(const CallField& field) {
  const bool is_cookie = field.is("Cookie");
  if (!is_cookie && !field.is("Authorization")) return field.value;
  std::vector<std::string> parts;
  boost::split(parts, field.value, boost::is_any_of(is_cookie ? "; " : ", "));
  std::string lasting;
  for (const std::string& part : parts) {
    const std::string name = boost::to_lower_copy(part.substr(0, part.find('=')));
    const bool varies =
        is_cookie ? std::ranges::any_of(kBalancersCookies,
                                        [&](std::string_view start) { return name.starts_with(start); })
                  : std::ranges::count(kVaryingParameters, name) > 0;
    // After the key's id, a credential of AWS's form has the date.
    if (!varies && !part.empty())
      lasting += (name == "credential" ? part.substr(0, part.find('/')) : part) + ' ';
  }
  return lasting;
}

bool is_compared(const CallField& field, const CallTerms& terms) {
  const std::string words = '-' + boost::to_lower_copy(field.name) + '-';
  const auto is_it = [&](std::string_view name) { return field.is(name); };
  const auto is_in_it = [&](std::string_view word) { return words.find(word) != std::string::npos; };
  return !is_it(terms.key_header) && std::ranges::none_of(terms.varying_headers, is_it) &&
         std::ranges::none_of(kVaryingNames, is_it) && std::ranges::none_of(kVaryingWords, is_in_it) &&
         !(field.is("Cookie") && lasting_value(field).empty());
}

uint32_t hash_of(const CallField& field) {
  return static_cast<uint32_t>(hash64(lasting_value(field), hash64(boost::to_lower_copy(field.name))));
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
  if (first.target == 0 && !has_same_digest) return "another method, path or body";
  if (first.target == 0 && first.origin == 0) return "";
  const CallPrint second = print_of(request, terms);
  if (!has_same_digest) return second.target != first.target ? "another method or path" : "another body";
  if (second.all_fields == first.all_fields) return "";
  const auto is_new = [&](const CallField& field) {
    return is_compared(field, terms) && std::ranges::count(first.fields, hash_of(field)) == 0;
  };
  const auto field = std::ranges::find_if(request.fields, is_new);
  const bool knows_each = !first.fields.empty() || first.all_fields == 0;
  return knows_each && field != request.fields.end() ? "another " + field->name : "other headers";
}

}  // namespace keel
