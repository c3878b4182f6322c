#include "backup/object.h"

#include <openssl/sha.h>
#include <zstd.h>

#include <boost/algorithm/string/split.hpp>
#include <charconv>

#include "protocol/limits.h"
#include "protocol/wire/reasons.h"

namespace keel::backup {
namespace {

using nlohmann::json;

constexpr std::string_view kMagic = "keel backup 1\n";
constexpr uint64_t kCountdownFrom = 999'999'999'999;
constexpr size_t kHashBytes = 16;
constexpr int kCompressionLevel = 1;
constexpr std::array kMarkNames{"began", "deleted", "ended", "aside"};

// Each parser writes what it has read out again, and compares. So this need not report anything.
template <class Number>
Number number_in(std::string_view text, int base = 10) {
  Number number = 0;
  std::from_chars(text.begin(), text.end(), number, base);
  return number;
}

std::vector<std::string> fields_of(std::string_view text) {
  std::vector<std::string> fields;
  return boost::split(fields, text, [](char c) { return c == '-'; });
}

// So an object cannot be given another name, or to another VM.
std::string context_of(const VmFolder& vm, const ObjectName& name) {
  return fmt::format("{}{}/{}", kMagic, vm.text(), name.text_before_hash());
}

std::string encode(const Description& description) {
  json out{{"memory_pages", description.sizes.memory_pages},
           {"disk_pages", description.sizes.disk_pages},
           {"key_pages", description.sizes.key_pages},
           {"labels", description.labels},
           {"prefer_site", description.prefer_site},
           {"runs", description.runs},
           {"hostnames", description.hostnames},
           {"edition", description.edition}};
  if (description.network != network::Rules{})
    out["network"] = json::parse(network::encode_rules(description.network));
  if (description.latest_ms != 0) out["latest_ms"] = description.latest_ms;
  if (description.namesakes) {
    json& ids = out["namesakes"] = json::array();
    for (const VmId id : *description.namesakes) ids.push_back(to_hex(id.value));
  }
  return out.dump(-1, ' ', false, json::error_handler_t::replace);
}

Result<Description> decode_description(std::string_view text) {
  try {
    const json in = json::parse(text);
    Description description{.sizes = {in.at("memory_pages"), in.at("disk_pages"), in.at("key_pages")},
                            .labels = in.at("labels"),
                            .prefer_site = in.at("prefer_site"),
                            .runs = in.at("runs"),
                            .hostnames = in.at("hostnames"),
                            .edition = in.value("edition", ""),
                            .latest_ms = in.value("latest_ms", int64_t{0})};
    if (in.contains("network")) {
      Result<network::Rules> rules = network::decode_rules(in.at("network").dump());
      if (!rules) return pass_on(rules);
      description.network = std::move(*rules);
    }
    if (!in.contains("namesakes")) return description;
    description.namesakes.emplace();
    for (const json& id : in.at("namesakes"))
      description.namesakes->insert(VmId{number_in<uint64_t>(id.get<std::string>(), 16)});
    return description;
  } catch (const json::exception& error) {
    return fail(Errc::corrupt, "{}", error.what());
  }
}

// Each part is unpacked only as its turn comes. Whole copies of an object would each cost a page fault for
// every 4 KiB.
void append_frame(std::string& bytes, std::string_view first, const std::deque<Checkpoint>& changes) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  thread_local std::string piece(ZSTD_CStreamOutSize(), '\0');
  size_t size = first.size();
  for (const Checkpoint& part : changes) size += part.unpacked_size != 0 ? part.unpacked_size : part.size();
  KEEL_ASSERT(size <= kLargestObject * 3 / 4);
  bytes.reserve(bytes.size() + ZSTD_compressBound(size) + VmKey::kRoomAfter);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  ZSTD_CCtx_setPledgedSrcSize(context.get(), size);
  const auto add = [&](std::string_view plain, ZSTD_EndDirective then) {
    ZSTD_inBuffer in{plain.data(), plain.size()};
    for (size_t unflushed = 1; then == ZSTD_e_end ? unflushed > 0 : in.pos < in.size;) {
      ZSTD_outBuffer out{piece.data(), piece.size()};
      unflushed = ZSTD_compressStream2(context.get(), &out, &in, then);
      KEEL_ASSERT(ZSTD_isError(unflushed) == 0);
      bytes.append(piece, 0, out.pos);
    }
  };
  add(first, ZSTD_e_continue);
  for (const Checkpoint& part : changes) {
    for (const Bytes& patches : part.changes()) add(patches.view(), ZSTD_e_continue);
  }
  add({}, ZSTD_e_end);
}

Result<Bytes> expand(std::string_view packed) {
  const auto size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > kLargestObject) return fail(Errc::corrupt, "its size is malformed");
  const auto plain = std::make_shared_for_overwrite<char[]>(size);
  if (ZSTD_decompress(plain.get(), size, packed.data(), packed.size()) != size)
    return fail(Errc::corrupt, "it cannot be expanded");
  return Bytes(plain, {plain.get(), size});
}

Result<Contents> decode_contents(const Bytes& plain) {
  const size_t end_of_line = plain.view().find('\n');
  if (end_of_line == std::string_view::npos) return fail(Errc::corrupt, "it has no description");
  return decode_description(plain.view().substr(0, end_of_line))
      .and_then([&](Description description) -> Result<Contents> {
        Contents contents{std::move(description), plain.slice(end_of_line + 1)};
        if (valid_changes(contents.changes.view(), contents.description.sizes, Author::daemon))
          return contents;
        return fail(Errc::corrupt, "its patches are malformed");
      });
}

}  // namespace

std::optional<VmFolder> VmFolder::parse(std::string_view text) {
  const size_t dot = text.rfind('.');
  const VmFolder vm{std::string(text.substr(0, dot)), {number_in<uint64_t>(text.substr(dot + 1), 16)}};
  return limits::valid_name(vm.name) && vm.text() == text ? std::optional(vm) : std::nullopt;
}

std::string VmFolder::text() const { return name + '.' + to_hex(id.value); }

std::optional<ObjectName> ObjectName::parse(std::string_view text) {
  const std::vector<std::string> fields = fields_of(text);
  if (fields.size() != 9 || text.find_first_not_of("0123456789abcdef-") != std::string_view::npos)
    return std::nullopt;
  const auto count = [&](size_t field) { return number_in<uint64_t>(fields[field]); };
  const ObjectName name{.number = kCountdownFrom - count(0),
                        .base = count(1),
                        .position = {{count(2)}, count(3)},
                        .time_ms = number_in<int64_t>(fields[4]),
                        .allowance_kib = count(5),
                        .key_id = fields[6],
                        .parent = fields[7],
                        .hash = fields[8]};
  return count(0) < kCountdownFrom && name.text() == text ? std::optional(name) : std::nullopt;
}

std::string ObjectName::text_before_hash() const {
  return fmt::format("{:012}-{}-{}-{}-{}-{}-{}-{}-", kCountdownFrom - number, base, position.generation,
                     position.number, time_ms, allowance_kib, key_id, parent);
}

std::string ObjectName::text() const { return text_before_hash() + hash; }

std::optional<Mark> Mark::parse(std::string_view text) {
  std::vector<std::string> fields = fields_of(text);
  fields.resize(6);
  const auto time_ms = number_in<int64_t>(fields[2]);
  const auto count = [&](size_t field) { return number_in<uint64_t>(fields[field]); };
  for (const Kind kind : {Kind::began, Kind::deleted, Kind::ended, Kind::set_aside}) {
    if (const Mark mark{kind, time_ms, {count(3)}, count(4), count(5)}; mark.text() == text) return mark;
  }
  return std::nullopt;
}

std::string Mark::text() const {
  return fmt::format("0-{}-{}", kMarkNames.at(static_cast<size_t>(kind)), time_ms) +
         (kind >= Kind::ended ? fmt::format("-{}-{}-{}", generation, highest, checkpoint) : "");
}

std::string hash_of(std::string_view bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), hash.data());
  return fmt::format("{:02x}", fmt::join(hash.begin(), hash.begin() + kHashBytes, ""));
}

std::string seal(const VmFolder& vm, ObjectName& name, const VmKey& key, const Description& description,
                 const std::deque<Checkpoint>& changes) {
  std::string bytes = std::string(kMagic).append(VmKey::kRoomBefore, '\0');
  append_frame(bytes, encode(description) + '\n', changes);
  bytes.append(VmKey::kRoomAfter, '\0');
  key.encrypt(std::span(bytes).subspan(kMagic.size()), context_of(vm, name));
  name.hash = hash_of(bytes);
  return bytes;
}

Result<Contents> unseal(const VmFolder& vm, const ObjectName& name, const SecretKey& key,
                        std::string_view bytes) {
  if (const std::string given = key.public_key().id(); given != name.key_id) {
    return fail(
        Errc::forbidden, reason::kWrongKey,
        "wrong key: the backup of {} is for the public key that ends in {}, and this one's ends in {}",
        vm.name, name.key_id, given);
  }
  const auto damaged = [&](std::string_view why) {
    return fail(Errc::corrupt, reason::kObjectDamaged, "the object {}/{} is damaged: {}", vm.text(),
                name.text(), why);
  };
  if (hash_of(bytes) != name.hash) return damaged("it does not match the hash in its name");
  if (!bytes.starts_with(kMagic))
    return fail(Errc::invalid, "the object {}/{} has a later release's format", vm.text(), name.text());
  Result<Contents> contents = key.decrypt(bytes.substr(kMagic.size()), context_of(vm, name))
                                  .and_then(expand)
                                  .and_then(decode_contents);
  if (!contents) return damaged(contents.error().message);
  return contents;
}

}  // namespace keel::backup
