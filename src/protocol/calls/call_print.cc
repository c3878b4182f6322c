#include "protocol/calls/call_print.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <numeric>
#include <ranges>
#include <span>

#include "base/hash.h"
#include "protocol/calls/call_text.h"
#include "protocol/wire/credential_names.h"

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

constexpr uint32_t kLeftOutMask = (1U << CallPrint::kLeftOutBits) - 1;
constexpr size_t kMostFieldsTried = 10;  // Each doubles the chance that sums agree by accident.

// The ways in which stored prints were made.
enum class Style : uint8_t { marked, unmarked, lenient };
constexpr uint64_t kMark = 0x6d61'726b'6564'0001;  // It counts as a field.

// Without the parts that are new with each try.
std::string lasting_value(const CallField& field, Style style) {
  const auto is_a_balancers =
      style == Style::lenient ? credential_names::seems_a_balancers : credential_names::is_surely_a_balancers;
  const bool is_cookie = field.is("Cookie");
  if (!is_cookie && !field.is("Authorization")) return field.value;
  std::vector<std::string> parts;
  boost::split(parts, field.value, boost::is_any_of(is_cookie ? "; " : ", "));
  std::string lasting;
  for (const std::string& part : parts) {
    const std::string name = lower_case(part.substr(0, part.find('=')));
    const bool varies = is_cookie ? is_a_balancers(name) : std::ranges::count(kVaryingParameters, name) > 0;
    // After the key's id, a credential of AWS's form has the date.
    if (!varies && !part.empty())
      lasting += (name == "credential" ? part.substr(0, part.find('/')) : part) + ' ';
  }
  return lasting;
}

bool always_varies(const CallField& field, Style style) {
  const std::string words = '-' + lower_case(field.name) + '-';
  const auto is_it = [&](std::string_view name) { return field.is(name); };
  const auto is_in_it = [&](std::string_view word) { return words.find(word) != std::string::npos; };
  return std::ranges::any_of(kVaryingNames, is_it) || std::ranges::any_of(kVaryingWords, is_in_it) ||
         (field.is("Cookie") && lasting_value(field, style).empty());
}

uint32_t hash_of_name(const std::string& name) { return static_cast<uint32_t>(hash64(lower_case(name))); }

// The high half is its name's, so that later terms can be applied to it. Sums are of the low half.
uint64_t hash_of(const CallField& field, Style style) {
  const uint64_t name = hash_of_name(field.name);
  return name << 32 | static_cast<uint32_t>(hash64(lasting_value(field, style), name));
}

bool is_left_out(uint64_t field, const CallTerms& terms) {
  const auto is_it = [&](const std::string& name) { return hash_of_name(name) == field >> 32; };
  return is_it(terms.key_header) || std::ranges::any_of(terms.varying_headers, is_it) ||
         std::ranges::any_of(terms.renewed_headers, is_it) || std::ranges::any_of(terms.own_headers, is_it);
}

bool is_among(const std::vector<std::string>& names, const CallField& field) {
  return std::ranges::any_of(names, [&](const std::string& name) { return field.is(name); });
}

CallPrint summed(CallPrint print, const CallTerms& terms) {
  print.all_fields = print.left_out = 0;
  for (const uint64_t field : print.fields)
    (is_left_out(field, terms) ? print.left_out : print.all_fields) += static_cast<uint32_t>(field);
  print.left_out &= kLeftOutMask;
  return print;
}

// A table has only the first one's sums, and not the terms that they were made under. So this looks for those
// of the second one's fields that counted then. The rest must be as they were, or be left out now.
bool could_have_sums_of(const CallPrint& first, std::vector<uint64_t> fields, const CallTerms& terms) {
  const auto counted =
      std::ranges::partition(fields, [&](uint64_t field) { return is_left_out(field, terms); });
  const size_t left_out_now = std::min(fields.size() - counted.size(), kMostFieldsTried);
  const auto whole = static_cast<uint32_t>(std::reduce(fields.begin(), fields.end()));
  const uint32_t rest = whole - first.all_fields;
  if (rest == 0 || (first.left_out != 0 && (rest & kLeftOutMask) == first.left_out)) return true;
  std::vector<uint32_t> sums{0};
  for (const uint64_t field : std::span(fields).first(left_out_now)) {
    for (size_t count = sums.size(), i = 0; i < count; ++i)
      sums.push_back(sums[i] + static_cast<uint32_t>(field));
  }
  return std::ranges::count(sums, rest) > 0;
}

CallPrint print_in(Style style, const CallRequest& request, const CallTerms& terms) {
  CallPrint print{.target = static_cast<uint32_t>(hash64(request.target, hash64(request.method))) | 1};
  for (const CallField& field : request.fields) {
    if (!always_varies(field, style)) print.fields.push_back(hash_of(field, style));
  }
  if (style == Style::marked) print.fields.push_back(kMark);
  return summed(std::move(print), terms);
}

bool has_only_sums(const CallPrint& print) {
  return print.fields.empty() && (print.all_fields != 0 || print.left_out != 0);
}

bool has_fields_of(const CallPrint& first, const CallPrint& second, const CallTerms& terms) {
  if (!has_only_sums(first)) return second.all_fields == summed(first, terms).all_fields;
  return second.all_fields == first.all_fields || could_have_sums_of(first, second.fields, terms);
}

}  // namespace

CallPrint print_of(const CallRequest& request, const CallTerms& terms, bool is_marked) {
  return print_in(is_marked ? Style::marked : Style::unmarked, request, terms);
}

std::string difference(const CallPrint& first, bool has_same_digest, const CallRequest& request,
                       const CallTerms& terms) {
  if (first.target == 0 && !has_same_digest) return "another method, path or body";
  if (first.target == 0 && first.origin == 0) return "";
  if (!has_same_digest)
    return print_of(request, terms).target != first.target ? "another method or path" : "another body";
  for (const Style style : {Style::marked, Style::unmarked, Style::lenient}) {
    if (has_fields_of(first, print_in(style, request, terms), terms)) return "";
  }
  if (has_only_sums(first)) return "other headers";
  const auto field = std::ranges::find_if(request.fields, [&](const CallField& each) {
    const uint64_t hash = hash_of(each, Style::marked);
    return !always_varies(each, Style::marked) && !is_left_out(hash, terms) &&
           std::ranges::count(first.fields, hash) == 0;
  });
  return field != request.fields.end() ? "another " + field->name : "other headers";
}

bool has_same_account(const CallPrint& first, const CallRequest& retry, CallTerms terms) {
  terms.varying_headers.clear();
  return difference(first, true, retry, terms).empty();
}

bool has_same_credentials(const CallPrint& first, const CallRequest& retry, CallTerms terms) {
  terms.renewed_headers.clear();
  return has_same_account(first, retry, std::move(terms));
}

bool renews(const CallRequest& stored, const CallRequest& retry, const CallTerms& terms) {
  const auto renewed = std::views::filter([&](const CallField& field) {
    return is_among(terms.renewed_headers, field) && !is_among(terms.own_headers, field);
  });
  return !std::ranges::equal(stored.fields | renewed, retry.fields | renewed);
}

bool has_own_credentials(const CallRequest& request, const CallTerms& terms) {
  if (is_among(terms.own_headers, {"Authorization"})) return false;
  return std::ranges::any_of(request.fields, [&](const CallField& field) {
    const std::string name = credential_names::plain(field.name);
    const bool names_a_key =
        name.find("apikey") != std::string::npos || name.find("api-key") != std::string::npos;
    return !is_among(terms.own_headers, field) &&
           (is_among(terms.varying_headers, field) || credential_names::is_proof(name) || names_a_key);
  });
}

}  // namespace keel
