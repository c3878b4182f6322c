// Gives plain structs, variants and enums their numbers in Protobuf's wire format (protobuf.h). The macros
// are for use in namespace keel. docs/internals/formats.md has the rules for changing a number's meaning.
#pragma once

#include <algorithm>
#include <array>
#include <boost/pfr/tuple_size.hpp>
#include <boost/preprocessor/seq/for_each.hpp>
#include <boost/preprocessor/variadic/to_seq.hpp>
#include <cstdint>
#include <optional>
#include <type_traits>
#include <variant>

namespace keel::protobuf {

template <class T>
struct Schema;

// Specialise this for a type that travels as another: `to(value)` gives that, and `from` gives a Result.
template <class T>
struct StandIn;

// A struct that is changed and passed on has a string `unknown`, for the fields of later versions.
template <class T>
concept KeepsUnknown = requires(T value) { value.unknown; };
// One that is only passed on has Bytes `as_received`. Once decoded, it is encoded as those very bytes.
template <class T>
concept KeepsBytes = requires(T value) { value.as_received; };

template <class T>
inline constexpr size_t kNumberedFields = boost::pfr::tuple_size_v<T> - KeepsUnknown<T> - KeepsBytes<T>;

template <size_t Count>
constexpr bool distinct(std::array<int, Count> numbers) {
  std::ranges::sort(numbers);
  return std::ranges::adjacent_find(numbers) == numbers.end();
}

}  // namespace keel::protobuf

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are types and names.
#define KEEL_APPLY(unused, Macro, pair) Macro pair
#define KEEL_EACH(Macro, ...) BOOST_PP_SEQ_FOR_EACH(KEEL_APPLY, Macro, BOOST_PP_VARIADIC_TO_SEQ(__VA_ARGS__))
#define KEEL_NUMBER(number, name) number,
#define KEEL_VISIT_FIELD(number, name) visit(number, #name, value.name);
#define KEEL_VISIT_CHOICE(number, Type) visit(number, #Type, std::type_identity<Type>());
#define KEEL_VISIT_VALUE(number, name) visit(number, #name, Enum::name);
#define KEEL_CASE(number, name) \
  case Enum::name:              \
    return number;
#define KEEL_NUMBERS(Type, ...)                                              \
  [[maybe_unused]] static constexpr const char* kName = #Type;               \
  static constexpr std::array kNumbers{KEEL_EACH(KEEL_NUMBER, __VA_ARGS__)}; \
  static_assert(distinct(kNumbers), #Type " uses a number twice");

// KEEL_FIELDS(Position, (1, generation), (2, number));
#define KEEL_FIELDS(Type, ...)                                                                         \
  template <>                                                                                          \
  struct protobuf::Schema<Type> {                                                                      \
    KEEL_NUMBERS(Type, __VA_ARGS__)                                                                    \
    static_assert(kNumbers.size() == kNumberedFields<Type>, "each field of " #Type " needs a number"); \
    static void each(auto& value, const auto& visit) { KEEL_EACH(KEEL_VISIT_FIELD, __VA_ARGS__) }      \
  }

// KEEL_CHOICES(Message, (1, Heartbeat), (2, Append));
#define KEEL_CHOICES(Type, ...)                                                                             \
  template <>                                                                                               \
  struct protobuf::Schema<Type> {                                                                           \
    KEEL_NUMBERS(Type, __VA_ARGS__)                                                                         \
    static_assert(kNumbers.size() == std::variant_size_v<Type>, "each choice of " #Type " needs a number"); \
    static void each(const auto& visit) { KEEL_EACH(KEEL_VISIT_CHOICE, __VA_ARGS__) }                       \
  }

// KEEL_VALUES(Space, std::nullopt, (0, memory), (1, disk));
// A later version's value is read as `fallback`. Without one, the whole message counts as unknown.
#define KEEL_VALUES(Type, fallback, ...)                                                \
  template <>                                                                           \
  struct protobuf::Schema<Type> {                                                       \
    using Enum = Type;                                                                  \
    KEEL_NUMBERS(Type, __VA_ARGS__)                                                     \
    static constexpr std::optional<Enum> kFallback = fallback;                          \
    static void each(const auto& visit){                                                \
        KEEL_EACH(KEEL_VISIT_VALUE, __VA_ARGS__)} _Pragma("GCC diagnostic push")        \
        _Pragma("GCC diagnostic error \"-Wswitch\"") static int number_of(Enum value) { \
      switch (value) { KEEL_EACH(KEEL_CASE, __VA_ARGS__) }                              \
      return -1;                                                                        \
    }                                                                                   \
    _Pragma("GCC diagnostic pop")                                                       \
  }
// NOLINTEND(bugprone-macro-parentheses)
