#include "tunnel/frames.h"

#include "client/errors.h"

namespace keel::tunnel {
namespace {

constexpr size_t kLargestMessage = 32 * KiB;  // Enough for every target that a VM can have.

template <class T>
T or_throw(Result<T> result) {
  if (!result) throw std::invalid_argument(result.error().message);
  return std::move(*result);
}

template <class Read>
auto read_json(std::string_view body, std::string_view what, Read read) -> Result<decltype(read(Json()))> {
  if (body.size() > kLargestMessage) return fail(Errc::too_large, "the tunnel's {} is too long", what);
  try {
    return read(or_throw(parse_json(body)));
  } catch (const std::exception& error) {
    return fail(Errc::invalid, "the tunnel's {} is malformed: {}", what, error.what());
  }
}

uint64_t number_in(const Json& value, uint64_t least, uint64_t most) {
  if (value.is_number_unsigned() && value.get<uint64_t>() >= least && value.get<uint64_t>() <= most)
    return value;
  throw std::invalid_argument("a number is out of range");
}

}  // namespace

std::array<char, 4> Frame::head() const {
  const size_t size = body.size();
  KEEL_ASSERT(size <= kLargestFrame);
  return {static_cast<char>(kind), static_cast<char>(size), static_cast<char>(size >> 8),
          static_cast<char>(size >> 16)};
}

std::span<char> FrameReader::space() {
  return (body_ ? std::span(body_.get(), size_) : std::span<char>(head_)).subspan(filled_);
}

Result<std::optional<Frame>> FrameReader::filled(size_t count) {
  filled_ += count;
  if (!body_) {
    if (filled_ < head_.size()) return std::nullopt;
    const auto byte = [this](size_t index) -> size_t { return static_cast<uint8_t>(head_[index]); };
    size_ = byte(1) | byte(2) << 8 | byte(3) << 16;
    if (size_ > kLargestFrame) return fail(Errc::invalid, "a frame of {} bytes is too large", size_);
    body_ = std::make_shared_for_overwrite<char[]>(size_);
    filled_ = 0;
  }
  if (filled_ < size_) return std::nullopt;
  filled_ = 0;
  const std::string_view body(body_.get(), size_);
  return Frame{static_cast<Kind>(head_[0]), Bytes(std::exchange(body_, nullptr), body)};
}

Frame to_frame(const Hello& hello) {
  Json targets = Json::array();
  for (const network::Target& target : hello.uses.targets) targets.push_back(network::to_text(target));
  Json object{{"session", to_hex(hello.session)},
              {"attempt", hello.attempt},
              {"ports", hello.uses.ports},
              {"targets", targets}};
  if (hello.is_old) object["old"] = true;
  return {Kind::hello, Bytes(to_text(object))};
}

Frame to_frame(const Welcome& welcome) {
  return {Kind::welcome, Bytes(to_text({{"vm", to_hex(welcome.vm.value)},
                                        {"guest", network::to_text(welcome.guest)},
                                        {"source", network::to_text(welcome.source)}}))};
}

Frame to_frame(const Error& farewell) { return {Kind::farewell, Bytes(to_text(error_json(farewell)))}; }

Result<Hello> read_hello(std::string_view body) {
  return read_json(body, "hello", [](const Json& object) {
    Hello hello{from_hex(object.at("session")), number_in(object.at("attempt"), 1, UINT64_MAX)};
    hello.is_old = object.value("old", false);
    if (hello.session == 0) throw std::invalid_argument("its session is 0");
    if (std::max(object.at("ports").size(), object.at("targets").size()) > network::Rules::kMostRules)
      throw std::invalid_argument("it has more ports or targets than a VM can");
    for (const Json& port : object.at("ports")) hello.uses.ports.push_back(number_in(port, 1, UINT16_MAX));
    for (const Json& target : object.at("targets"))
      hello.uses.targets.push_back(or_throw(network::parse_target(target.get<std::string>())));
    return hello;
  });
}

Result<Welcome> read_welcome(std::string_view body) {
  return read_json(body, "welcome", [](const Json& object) {
    const auto address = [&](const char* name) {
      return or_throw(network::parse_ipv4(object.at(name).get<std::string>()));
    };
    return Welcome{VmId{from_hex(object.at("vm"))}, address("guest"), address("source")};
  });
}

Error read_farewell(std::string_view body) { return check_response({400, std::string(body)}).error(); }

}  // namespace keel::tunnel
