#include "kernel/services/http/inherited.h"

#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <charconv>

#include "kernel/machine.h"
#include "kernel/services/http/owed.h"

namespace keel::kernel {
namespace {

constexpr std::string_view kAcknowledge = "acknowledge=";

int64_t next_inherited(uint64_t after, vm::OwedRecord& record) {
  int64_t result = -EAGAIN;
  while (result == -EAGAIN) result = call_runner(vm::KernelCall::next_inherited, after, &record);
  return result;
}

std::string escaped(std::span<const char> bytes, size_t size) {
  return boost::urls::encode({bytes.data(), std::min(size, bytes.size())}, boost::urls::unreserved_chars);
}

std::string line_for(const vm::OwedRecord& record) {
  constexpr std::array kOutcomes{"open", "made", "refused", "answered", "in_doubt"};
  const vm::OwedNumbers& swap = record.swap;
  const std::string id = "id=" + std::to_string(swap.serial);
  if (record.count != 0) {
    const std::string tcp = swap.key_size == 0 ? "" : "&tcp=" + escaped(record.key, swap.key_size);
    return id + "&unlisted=" + std::to_string(record.count) + tcp + '\n';
  }
  return id + "&outlet=" + record.outlet_name.data() + "&number=" + std::to_string(swap.number) +
         "&outcome=" + kOutcomes.at(swap.verdict) + "&key=" + escaped(record.key, swap.key_size) +
         "&value=" + escaped(record.value, swap.value_size) +
         "&value_size=" + std::to_string(swap.value_size) +
         ((swap.outlet & vm::OwedRecord::kUnsafeToRepeat) != 0 ? "&fetch=no\n" : "\n");
}

// It is whole, since a debit whose credit was on another page would look like half a transfer.
std::string list() {
  std::string lines;
  vm::OwedRecord record{.swap = {.serial = owed::acknowledged_inherited()}};
  int64_t found = 0;
  while ((found = next_inherited(record.swap.serial, record)) > 0) lines += line_for(record);
  if (found < 0) return response_text(http::status::service_unavailable, "this host is not upgraded yet\n");
  return response_text(http::status::ok, lines, "Content-Type: text/plain\r\n");
}

std::string acknowledge(std::string_view digits) {
  uint64_t id = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), id);
  if (error != std::errc{} || end != digits.data() + digits.size())
    return response_text(http::status::bad_request, "acknowledge takes an id from the list\n");
  std::string response = response_text(http::status::ok, "");
  owed::acknowledge_inherited(id);
  return response;
}

}  // namespace

std::optional<std::string> answer_about_inherited(std::string_view method, std::string_view query) {
  if (method == "GET" && query == "owed") return list();
  if (method == "POST" && query.starts_with(kAcknowledge))
    return acknowledge(query.substr(kAcknowledge.size()));
  return std::nullopt;
}

}  // namespace keel::kernel
