// Pins each format that two versions share. docs/internals/formats.md says what may change.
#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>
#include <fstream>
#include <nlohmann/json.hpp>

#include "protocol/state/journal.h"
#include "protocol/wire/wire.h"
#include "protocol/wire/wire_schema.h"

namespace keel {
namespace {

using protobuf::Schema;
using Lines = std::map<std::string, std::string>;  // Hexadecimal bytes, by the name of what they encode.

template <class T>
concept HasFields = std::is_class_v<T> && !kIsA<T, std::variant> && requires { Schema<T>::kNumbers; };

std::string hex(const std::string& bytes) { return boost::algorithm::hex_lower(bytes); }

Lines golden(const std::string& file) {
  Lines lines;
  std::ifstream in(KEEL_SOURCE_DIR "/src/protocol/wire/golden/" + file);
  for (std::string name, bytes; in >> name >> bytes;) lines[name] = bytes;
  return lines;
}

void expect_golden(const std::string& file, const Lines& now) {
  const Lines pinned = golden(file);
  for (const auto& [name, bytes] : pinned)
    EXPECT_EQ(now.contains(name) ? now.at(name) : "gone", bytes) << "other versions depend on " << name;
  std::string added;
  for (const auto& [name, bytes] : now)
    added += pinned.contains(name) ? "" : fmt::format("{} {}\n", name, bytes);
  EXPECT_TRUE(added.empty()) << "add these lines to golden/" << file << ":\n" << added;
}

// Gives a field a value that shows its type. A struct has lines of its own.
template <class T>
void fill(T& value) {
  if constexpr (std::is_arithmetic_v<T>) {
    value = static_cast<T>(-2);
  } else if constexpr (std::is_same_v<T, Time> || std::is_same_v<T, Duration>) {
    value = T(1us);
  } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, Bytes>) {
    value = T("text");
  } else if constexpr (std::is_same_v<T, network::Target>) {
    value = {.name = "text", .port = 1};
  } else if constexpr (kIsA<T, Id>) {
    fill(value.value);
  } else if constexpr (kIsA<T, std::vector>) {
    fill(value.emplace_back());
  } else if constexpr (kIsA<T, std::optional>) {
    fill(*(value = typename T::value_type{}));
  }
}

// Walks every type that a message can hold. No line depends on another field, so a new field adds one line.
struct WireLines {
  template <class T>
  void add_type() {
    if constexpr (kIsA<T, std::vector> || kIsA<T, std::optional>) {
      add_type<typename T::value_type>();
    } else if constexpr (protobuf::HasStandIn<T>) {
      add_type<decltype(protobuf::StandIn<T>::to({}))>();
    } else if constexpr (std::is_enum_v<T>) {
      Schema<T>::each([this](int, const char* name, T value) { this->add_field<T>(name, 1, value); });
    } else if constexpr (kIsA<T, std::variant>) {
      Schema<T>::each([this]<class Choice>(int number, const char* name, std::type_identity<Choice>) {
        this->add_field<T>(name, number, Choice{});
        EXPECT_TRUE(protobuf::decode<T>(Bytes(protobuf::encode(T(Choice{}))))) << name;
      });
    } else if constexpr (HasFields<T>) {
      T value{};
      Schema<T>::each(value, [this](int number, const char* name, auto& field) {
        fill(field);
        this->add_field<T>(name, number, field);
      });
      const std::string bytes = protobuf::encode(value);
      EXPECT_EQ(protobuf::decode<T>(Bytes(bytes)).map(protobuf::encode<T>), bytes) << Schema<T>::kName;
    }
  }

  // A nested message is shown as its tag and its type's name.
  template <class Owner, class T>
  void add_field(const char* name, int number, const T& value) {
    protobuf::Writer writer;
    const std::string nested = message_name<T>();
    nested.empty() ? writer.put(number, value) : writer.put(number, std::string());
    lines[fmt::format("{}.{}", Schema<Owner>::kName, name)] = hex(std::move(writer).flat()) + nested;
    if constexpr (!std::is_same_v<Owner, T>) add_type<T>();
  }

  template <class T>
  static std::string message_name() {
    if constexpr (kIsA<T, std::vector> || kIsA<T, std::optional>) {
      return message_name<typename T::value_type>();
    } else if constexpr (protobuf::HasStandIn<T>) {
      return message_name<decltype(protobuf::StandIn<T>::to({}))>();
    } else if constexpr (HasFields<T> || kIsA<T, std::variant>) {
      return fmt::format(":{}", Schema<T>::kName);
    } else {
      return {};
    }
  }

  Lines lines;
};

TEST(Formats, EveryMessageAndFieldKeepsItsNumberAndType) {
  WireLines wire;
  wire.add_type<Message>();
  expect_golden("wire.txt", wire.lines);
}

// Events are positional, so these name every field.
std::map<std::string, DeviceEvent> sample_events() {
  using namespace device;
  return {
      {"Taken", Taken{.ticket = 1, .key = {.client = "c", .number = 2}, .digest = 3}},
      {"Replied", Replied{.ticket = 1, .reply = "r"}},
      {"Saved", Replies::Saved{.clients = {{.name = "c", .floor = 1}}, .records = Bytes("r")}},
      {"ClientRemoved", ClientRemoved{.client = "c"}},
      {"Issued", Issued{.request = {.key = "k", .expected = "e", .value = "v"}}},
      {"Learned", Learned{.number = 1}},
      {"Ceiling", Ceiling{.number = 1}},
      {"Printed", Printed{.text = "t"}},
      {"Ended", Ended{.exit = GuestExit{.code = 1, .signal = 2}}},
      {"Halted", Halted{.reason = "r"}},
      {"SnapshotEnd", SnapshotEnd{}},
      {"Import", Import{.parts = 2, .open = true}},
      {"Inherited", Inherited{.last = 3, .outcomes = {{.number = 2, .swapped = true, .found = "f"}}}},
      {"Claimed", Claimed{.client = "c", .owner = "o"}},
      {"Owners", ClientTable::Owners{.owners = {{.name = "o", .floor = 1}}, .of_clients = {0}}},
      {"Retired", ClientTable::Retired{.owner = "o", .clients = {"c"}}},
      {"Program", Program{.name = "n", .sha256 = "s", .arguments = {"a"}, .environment = {"e"}}},
      {"Starting", Starting{.up_after = 1us}},
      {"Restarted", Restarted{.id = 1, .failure = "f"}},
      {"Held",
       Held{.origin = Origin{.name = "n", .id = {1}, .generation = {2}, .end = Origin::End{.forced = {5}}}}},
      {"Extension", Extension{.kind = 1, .key = "k", .value = "v"}},
      {"OnOutlet", OnOutlet{.outlet = "o", .event = Exported{.offset = 1, .sendable = 2}}},
      {"Salvaged", Salvaged{.unchecked = true}},
      {"Filed", Filed{.ticket = 1}},
      {"TableMarks", TableMarks{.table = TableName::keys, .begin = 1, .indexed = 2, .end = 3, .buckets = 4}},
      {"TableEnd", TableEnd{.table = TableName::replies, .end = 3}},
      {"NeedsLevel", NeedsLevel{.level = 8}},
      {"ManyOutlets", ManyOutlets{}},
  };
}

// The image's one page, after a journal has recorded the event.
std::string image_of(const DeviceEvent& event) {
  Journal journal;
  journal.record(event);
  const Bytes changes = journal.take_changes();
  std::string_view rest = changes.view();
  std::string page(kPageSize, '\0');
  apply_patch(take_patch(rest).value(), page.data());
  return page;
}

TEST(Formats, EveryEventKeepsItsBytesInTheStateImage) {
  Lines lines;
  std::set<size_t> kinds;
  for (const auto& [name, event] : sample_events()) {
    const std::string page = image_of(event);
    lines[name] = hex(page.substr(0, page.find_last_not_of('\0') + 1));
    kinds.insert(event.index());
    EXPECT_TRUE(Journal::load(Bytes(page))) << name;
  }
  EXPECT_EQ(kinds.size(), std::variant_size_v<DeviceEvent>) << "a new event needs a sample";
  expect_golden("state-image.txt", lines);
}

TEST(Formats, ASnapshotKeepsTheLatestValueOfEachExtension) {
  DeviceState state;
  for (const device::Extension& change : std::vector<device::Extension>{
           {7, "a", "old"}, {7, "b", "gone"}, {8, "a", "other"}, {7, "a", "new"}, {7, "b", ""}})
    state.apply(change);
  DeviceState rebuilt;
  state.snapshot([&](const DeviceEvent& event) { rebuilt.apply(event); });
  EXPECT_EQ(rebuilt.extensions, (decltype(state.extensions){{{7, "a"}, "new"}, {{8, "a"}, "other"}}));
}

const std::string kRecordText =
    R"({"buried":["0000000000000009"],"disk_pages":3,"doubted":8,"fingerprint":"0000000000000006","forced":7,)"
    R"("format":1,"generation":4,"goal":{"deleted":true,"hosts":["a","b"],"primary":"b","run":false,"stopover":"c"},)"
    R"("holder":"a","holder_boot":"0000000000000005","id":"0000000000000001","members":[)"
    R"({"host":"a","replica":"000000000000000a"},{"host":"b","out":true,"replica":"000000000000000b"}],)"
    R"("memory_pages":2,"name":"vm"})";

TEST(Formats, EachRecordKeepsItsText) {
  const VmRecord vm{.name = "vm",
                    .id = {1},
                    .sizes = {2, 3},
                    .generation = {4},
                    .holder = {"a"},
                    .holder_life = {5},
                    .members = {{{"a"}, {10}}, {{"b"}, {11}, true}},
                    .goal = {.hosts = {{"a"}, {"b"}},
                             .primary = HostId{"b"},
                             .run = false,
                             .deleted = true,
                             .stopover = HostId{"c"}},
                    .fingerprint = 6,
                    .forced = {7},
                    .doubted = {8},
                    .buried = {{9}},
                    .revision = 1};
  EXPECT_EQ(encode_record(vm), kRecordText);
  EXPECT_EQ(decode_record({"key", kRecordText, 1}), vm);

  const std::string life_text =
      R"({"address":"at","boot":"0000000000000003","disk":"0000000000000004","follows":5,"format":2,"life":2,)"
      R"("lost":true,"serial":1,"stopped_at":6,"suspects":["0000000000000007"],"version":4})";
  const LifeRecord life{.serial = 1,
                        .life = {2},
                        .boot = {3},
                        .disk = {4},
                        .follows = 5,
                        .address = "at",
                        .left = Evidence{{2}, {4}, 6, {{7}}},
                        .lost = true,
                        .revision = 1,
                        .version = 4};
  EXPECT_EQ(encode_life(life), life_text);
  EXPECT_EQ(decode_life({"key", life_text, 1}), life);
  const std::string placed_text =
      R"({"address":"","boot":"0000000000000000","disk":"0000000000000000","follows":0,"format":2,)"
      R"("former_place":"0000000000000002","life":0,"lost":false,"place":"0000000000000001","serial":0,"version":7})";
  const LifeRecord placed{.revision = 1, .version = 7, .place = {1}, .former_place = {2}};
  EXPECT_EQ(encode_life(placed), placed_text);
  EXPECT_EQ(decode_life({"key", placed_text, 1}), placed);

  const std::string seal_text =
      R"({"cluster":"0000000000000003","era":2,"format":2,"least":6,"level":5,"state":"rebuilding"})";
  EXPECT_EQ(encode_seal({.state = Seal::State::rebuilding, .era = {2}, .cluster = 3, .level = 5, .least = 6}),
            seal_text);
  EXPECT_EQ(encode_seal(decode_seal({"key", seal_text, 1})), seal_text);

  const std::string floor_text = R"({"format":1,"generation":2})";
  EXPECT_EQ(encode_floor({2}), floor_text);
  EXPECT_EQ(decode_floor({"key", floor_text, 1}), Generation{2});
}

Message through_wire(const Message& message) {
  return decode_message(Bytes(protobuf::encode(message))).value();
}

TEST(Formats, ARecordKeepsLaterFieldsThroughAMessageAndAChange) {
  auto stored = nlohmann::json::parse(kRecordText);
  stored["later"] = {{"deep", {1, nullptr}}};
  stored["goal"]["later"] = 2;
  stored["members"][0]["later"] = "leaves with its member";
  stored["members"][1]["later"] = 3;
  const Announce sent{decode_record({"key", stored.dump(), 1}).value()};

  VmRecord next = std::get<Announce>(through_wire(sent)).record.claimed_by({"a"}, {5}, {});
  next.members = {{{"b"}, {11}}, {{"a"}, {12}}};
  stored["generation"] = 5;
  stored["goal"].erase("primary");
  stored["goal"].erase("stopover");
  stored["members"] = {{{"host", "b"}, {"replica", to_hex(11)}, {"later", 3}},
                       {{"host", "a"}, {"replica", to_hex(12)}}};
  EXPECT_EQ(encode_record(next), stored.dump());
}

TEST(Formats, ALifeAndTheSealKeepLaterFields) {
  const auto with_later = [](const std::string& text) {
    return Entry{"key", R"({"later":1,)" + text.substr(1), 1};
  };
  const auto has_later = testing::HasSubstr(R"("later":1)");
  EXPECT_THAT(encode_life(decode_life(with_later(encode_life({})))->declared_lost()), has_later);
  EXPECT_THAT(encode_seal(decode_seal(with_later(encode_seal({})))), has_later);
}

TEST(Formats, ARecordThatIsNestedTooDeeplyIsRefused) {
  const std::string deep = std::string(100'000, '[') + std::string(100'000, ']');
  EXPECT_FALSE(parse_record(R"({"later":)" + deep + "," + kRecordText.substr(1), 1));
}

// Wraps the body in a field.
std::string field(int number, const std::string& body) {
  protobuf::Writer writer;
  writer.put(number, body);
  return std::move(writer).flat();
}

TEST(Formats, ARelayPassesOnLaterFieldsOfASurveyAndOfItsAnswer) {
  const std::string later = field(999, "later");
  const std::string survey = field(27, protobuf::encode(Survey{.others = {{"b"}}}) + later);
  Survey onward = std::get<Survey>(decode_message(Bytes(survey)).value());
  onward.others.clear();
  EXPECT_EQ(protobuf::encode(onward), protobuf::encode(Survey{}) + later);

  const std::string answer = field(28, field(2, field(4, protobuf::encode(VmStatus{.name = "vm"}) + later)));
  const Message relayed = decode_message(Bytes(answer)).value();
  EXPECT_EQ(std::get<Surveyed>(relayed).report.vms.at(0).name, "vm");
  EXPECT_EQ(protobuf::encode(relayed), answer);
}

TEST(Formats, ALaterMessageIsToldFromADamagedOne) {
  EXPECT_EQ(decode_message(Bytes(field(999, "later"))).error().code, Errc::not_found);
  EXPECT_EQ(decode_message(Bytes(field(14, "\xff"))).error().code, Errc::invalid);
}

}  // namespace
}  // namespace keel
