#include "sim/describe.h"

#include <boost/core/demangle.hpp>

#include "base/codec.h"

namespace keel::sim {
namespace {

// Random ids are told apart by their last digits.
std::string short_id(uint64_t id) { return fmt::format("{:04x}", id & 0xffff); }

template <class T>
std::string text(const T& value) {
  std::string items;
  const auto list = [&items](const auto& item) { items += (items.empty() ? "" : " ") + text(item); };
  if constexpr (std::is_same_v<T, Position> || std::is_same_v<T, VmRecord>) {
    return describe(value);
  } else if constexpr (std::is_same_v<T, Checkpoint>) {
    return describe(value.position);
  } else if constexpr (std::is_same_v<T, Generation>) {
    return fmt::format("g{}", value);
  } else if constexpr (std::is_same_v<T, HostId>) {
    return value.value;
  } else if constexpr (kIsA<T, Id>) {
    return short_id(value.value);
  } else if constexpr (std::is_same_v<T, Time>) {
    return text(value.time_since_epoch());
  } else if constexpr (std::is_same_v<T, Duration>) {
    return fmt::format("{:.0f}ms", to_ms(value));
  } else if constexpr (std::is_same_v<T, Bytes>) {
    return fmt::format("{}B", value.size());
  } else if constexpr (std::is_enum_v<T>) {
    return fmt::to_string(static_cast<int>(value));
  } else if constexpr (std::is_same_v<T, std::string>) {
    return fmt::format("{:?}", value.substr(0, 60));
  } else if constexpr (std::is_arithmetic_v<T>) {
    return fmt::to_string(value);
  } else if constexpr (kIsA<T, std::optional>) {
    return value ? text(*value) : "-";
  } else if constexpr (kIsA<T, std::variant>) {
    return std::visit([](const auto& chosen) { return text(chosen); }, value);
  } else if constexpr (kIsA<T, std::vector> || kIsA<T, std::map>) {
    for (const auto& item : value) list(item);
    return "[" + items + "]";
  } else if constexpr (kIsA<T, std::pair>) {
    return text(value.first) + "=" + text(value.second);
  } else {
    boost::pfr::for_each_field(value, list);
    return "{" + items + "}";
  }
}

}  // namespace

std::string message_name(size_t index) {
  const std::string name = boost::mp11::mp_with_index<std::variant_size_v<Message>>(index, [](auto chosen) {
    return boost::core::demangle(typeid(std::variant_alternative_t<chosen, Message>).name());
  });
  return name.substr(name.rfind(':') + 1);
}

std::string describe(const Message& message) { return message_name(message.index()) + text(message); }

std::string describe(const VmRecord& record) {
  return fmt::format("<{} {} g{} holder {} members {} goal {} r{}>", record.name, text(record.id),
                     record.generation, record.holder, text(record.members), text(record.goal),
                     record.revision);
}

std::string describe(Position position) {
  return fmt::format("g{}#{}", position.generation, position.number);
}

}  // namespace keel::sim
