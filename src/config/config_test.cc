#include <gmock/gmock.h>

#include "config/files.h"
#include "config/host_config.h"
#include "config/profile.h"
#include "net/test_support.h"

namespace keel {
namespace {

using ::testing::HasSubstr;

class ConfigTest : public ::testing::Test {
 protected:
  Result<HostConfig> load(std::string_view text) {
    EXPECT_TRUE(replace_file(file_, text));
    return load_host_config(file_);
  }

  // The error for the good file with `from` replaced by `to`.
  std::string error_with(std::string_view from, std::string_view to) {
    std::string text = to_toml(good_);
    text.replace(text.find(from), from.size(), to);
    const Result<HostConfig> config = load(text);
    return config ? "accepted" : config.error().message;
  }

  test::Authority authority_;
  std::filesystem::path file_ = authority_.folder() / "keeld.toml";
  HostConfig good_{.name = {"h1"},
                   .rack = "r1",
                   .data_dir = "data \"één\" 数据\\",
                   .log_dir = "/var/log/keel",
                   .peer_address = {"10.0.0.1", 7400},
                   .api_address = {"::1", 7401},
                   .tls = authority_.files({"h1", Role::host}),
                   .lease_store = {{"10.0.0.1", 2379}, {"etcd.example", 2379}},
                   .outlets = {{"default", {.addresses = {{"10.0.0.9", 7500}}}},
                               {"london", {OutletKind::etcd, {{"10.0.1.9", 2379}}, "/etc/keel/london.pem"}}},
                   .memory_mib = 1000,
                   .repair_after_s = 2.5,
                   .stand_ins = false};
};

TEST_F(ConfigTest, WhatIsWrittenIsReadBack) {
  const Result<HostConfig> config = load(to_toml(good_));
  ASSERT_TRUE(config) << config.error().message;
  good_.data_dir = authority_.folder() / good_.data_dir;
  EXPECT_EQ(to_toml(*config), to_toml(good_));
  EXPECT_EQ(config->disk_mib, std::nullopt);
}

TEST_F(ConfigTest, TakesCrlfAndAByteOrderMark) {
  std::string text = "\xef\xbb\xbf";
  for (const char c : to_toml(good_)) text += c == '\n' ? std::string("\r\n") : std::string(1, c);
  EXPECT_EQ(load(text).value().rack, "r1");
}

TEST_F(ConfigTest, NamesTheEncodingThatItCannotRead) {
  EXPECT_THAT(load(std::string_view("\xff\xfen\0a\0", 6)).error().message, HasSubstr("UTF-16"));
  EXPECT_THAT(error_with("r1", "r\xe9"), HasSubstr("utf-8"));
}

TEST_F(ConfigTest, AnErrorNamesTheLineAndTheKey) {
  EXPECT_THAT(error_with("rack =", "rakc ="), HasSubstr("keeld.toml:2: unknown key rakc"));
  EXPECT_THAT(error_with("after_s", "after_ms"), HasSubstr("unknown key repair.after_ms"));
  EXPECT_THAT(error_with("[repair]", "[repairs]"), HasSubstr("unknown key repairs"));
  EXPECT_THAT(error_with("rack =", "# rack ="), HasSubstr("rack is missing"));
  EXPECT_THAT(error_with("\"r1\"", "1"), HasSubstr(":2: rack must be text"));
  EXPECT_THAT(error_with("\"r1\"", "\"r 1\""), HasSubstr("rack must be 1 to 63"));
  EXPECT_THAT(error_with("\"r1\"", "r1"), HasSubstr("keeld.toml:2: "));
  EXPECT_THAT(error_with("= 1000", "= -1"), HasSubstr("capacity.memory_mib is negative"));
  EXPECT_THAT(error_with("2.5", "nan"), HasSubstr("repair.after_s must be a number"));
  EXPECT_THAT(error_with("2.5", "0"), HasSubstr("repair.after_s must be from 1 to"));
  EXPECT_THAT(error_with("\"bank\"", "\"bnak\""), HasSubstr("outlet.kind must be one of: bank, etcd"));
  EXPECT_THAT(error_with("outlets.london", "outlets.\"a.b\""), HasSubstr("must have a name of 1 to 32"));
  EXPECT_THAT(error_with("outlets.london", "outlets.default"), HasSubstr("is written [outlet]"));
  EXPECT_THAT(error_with("ca = \"/etc/keel/london", "key = \"/etc/keel/london"),
              HasSubstr("must be given together"));
  EXPECT_THAT(error_with("example:2379", "example"), HasSubstr("lease_store.addresses has an item that"));
  EXPECT_THAT(error_with("10.0.0.1:7400", "0.0.0.0:7400"), HasSubstr("peer_address must be one address"));
}

TEST_F(ConfigTest, AnHttpOutletIsReadStrictlyAndWrittenBack) {
  const auto with = [&](const std::string& keys, const std::string& url = "https://bank.example/v1/") {
    return load(to_toml(good_) + fmt::format("[outlets.x]\nkind = 'http'\nurl = '{}'\n{}", url, keys));
  };
  const HostConfig config = with(
                                "idempotency_header = 'K'\nkey_lifetime_s = 86400\nfinal_statuses = [402]\n"
                                "headers = { Authorization = { file = 'token' }, X-Version = '2' }")
                                .value();
  const HttpOutletConfig outlet = load(to_toml(config)).value().http_outlets.at("x");
  EXPECT_EQ(std::pair(outlet.address, outlet.path),
            std::pair(Address{"bank.example", 443}, std::string("/v1")));
  EXPECT_EQ(outlet.terms, (CallTerms{"K", 24h, {402}}));
  EXPECT_EQ(outlet.headers.at(0).file, authority_.folder() / "token");
  EXPECT_EQ(outlet.headers.at(1).value, "2");
  EXPECT_TRUE(with("", "https://[::1]:8443"));
  for (const char* url :
       {"", "bank", "http://bank", "https://", "https://u:p@bank", "https://bank?a", "https://bank:99999"})
    EXPECT_THAT(with("", url).error().message, HasSubstr("outlets.x.url")) << url;
  for (const char* keys : {"idempotency_header = 'K'", "key_lifetime_s = 9", "final_statuses = [402]",
                           "key = 'k'", "addresses = []", "idempotency_header = ''\nkey_lifetime_s = 9",
                           "idempotency_header = 'K'\nkey_lifetime_s = 0", "headers = { Host = 'h' }",
                           "headers = { A = \"a\\nb\" }", "headers = { A = { path = 'p' } }"})
    EXPECT_FALSE(with(keys)) << keys;
}

TEST_F(ConfigTest, AnOutletsCredentialsAreReadStrictlyAndWrittenBack) {
  const auto with = [&](const std::string& keys) {
    return load(to_toml(good_) + "[outlets.x]\nkind = 'http'\nurl = 'https://bank'\n" + keys);
  };
  const std::string keyed = "idempotency_header = 'K'\nkey_lifetime_s = 9\n";
  const std::string oauth = "oauth = { token_url = 'https://id:8443/token?p=1', client_id = 'me', ";
  const HostConfig config = with(keyed + "renewed_headers = ['X-Token']\nrepeatable = ['POST /search']\n" +
                                 oauth + "secret_file = 'secret', scope = 'a b' }")
                                .value();
  const HttpOutletConfig outlet = load(to_toml(config)).value().http_outlets.at("x");
  EXPECT_EQ(outlet.terms, (CallTerms{.key_header = "K",
                                     .key_lifetime = 9s,
                                     .repeatable = {"POST /search"},
                                     .renewed_headers = {"X-Token"}}));
  const OauthConfig read = outlet.oauth.value();
  EXPECT_EQ(read.address, (Address{"id", 8443}));
  EXPECT_EQ(read.target + ' ' + read.client_id + ' ' + read.scope, "/token?p=1 me a b");
  EXPECT_EQ(read.secret_file, authority_.folder() / "secret");
  EXPECT_TRUE(with("certificate = 'c'\nkey = 'k'\n" + oauth + "scope = 'a' }"));
  for (const auto& [keys, named] : std::vector<std::pair<std::string, std::string>>{
           {"repeatable = ['/search']", "repeatable"},
           {"repeatable = ['post /search']", "repeatable"},
           {"repeatable = ['POST /search/*']", "repeatable"},
           {"repeatable = ['POST /search?a']", "repeatable"},
           {"repeatable = 'POST /search'", "repeatable"},
           {"renewed_headers = ['A']", "idempotency_header"},
           {keyed + "renewed_headers = ['k']", "renewed_headers"},
           {keyed + "renewed_headers = ['A']\nvarying_headers = ['B']", "cannot go with"},
           {"oauth = true", "oauth"},
           {oauth + "scope = 'a' }", "oauth.secret_file"},
           {oauth + "secret = 'hunter2' }", "oauth.secret"},
           {oauth + "secret_file = 's', scope = 'a\"' }", "oauth.scope"},
           {oauth + "secret_file = 's' }\nheaders = { authorization = 'hunter2' }", "set by oauth"},
           {keyed + "final_statuses = [401]\n" + oauth + "secret_file = 's' }", "final_statuses"},
           {"oauth = { token_url = 'https://id', client_id = '', secret_file = 's' }", "oauth.client_id"},
           {"oauth = { token_url = 'http://id', client_id = 'a', secret_file = 's' }", "oauth.token_url"},
           {"oauth = { token_url = 'https://a:hunter2@id', client_id = 'a', secret_file = 's' }",
            "oauth.token_url"}}) {
    const Result<HostConfig> refused = with(keys);
    ASSERT_FALSE(refused) << keys;
    EXPECT_THAT(refused.error().message, AllOf(HasSubstr(named), Not(HasSubstr("hunter2")))) << keys;
  }
}

TEST_F(ConfigTest, AnOutletToAVmHasOnlyThatVmsName) {
  const auto with = [&](const std::string& keys) {
    return load(to_toml(good_) + "[outlets.x]\nkind = 'vm'\n" + keys);
  };
  EXPECT_EQ(load(to_toml(with("vm = 'ledger'").value())).value().vm_outlets.at("x").vm, "ledger");
  for (const char* keys : {"", "vm = ''", "vm = 'a b'", "vm = 'ledger'\nurl = 'https://bank'"})
    EXPECT_THAT(with(keys).error().message, HasSubstr("outlets.x.")) << keys;
}

TEST_F(ConfigTest, TheEventLogCannotBeInTheDataDirectory) {
  for (const char* data_dir : {"/var/log", "/var/log/", "/var/log/keel", "/var/log/keel/"}) {
    good_.data_dir = data_dir;
    EXPECT_THAT(error_with("", ""), HasSubstr("log_dir must be outside data_dir")) << data_dir;
  }
  good_.data_dir = "/var/log/keel-data";
  EXPECT_EQ(error_with("", ""), "accepted");
}

TEST_F(ConfigTest, AHostNeedsItsOwnCertificate) {
  EXPECT_TRUE(load_host_tls(good_));
  good_.tls = authority_.files({"h2", Role::host});
  EXPECT_THAT(load_host_tls(good_).error().message, HasSubstr("is for the host h2"));
  good_.tls = authority_.files({"h1", Role::client, {"teller"}});
  EXPECT_THAT(load_host_tls(good_).error().message, HasSubstr("is for the client h1"));
}

TEST_F(ConfigTest, AFileThatCannotBeReadSaysWhy) {
  EXPECT_THAT(load_host_config(file_).error().message, HasSubstr("No such file"));
  EXPECT_THAT(load_host_config(authority_.folder()).error().message, HasSubstr("Is a directory"));
  EXPECT_EQ(load_host_config("/dev/zero").error().code, Errc::too_large);
}

TEST_F(ConfigTest, AProfileKeepsHostNamesWithDots) {
  const Profile profile{{{{"h1.east"}, {"10.0.0.1", 7401}}}, good_.tls};
  ASSERT_TRUE(replace_file(file_, to_toml(profile)));
  EXPECT_EQ(load_profile(file_).value().hosts, profile.hosts);
}

TEST(TomlReader, FindsUnknownKeysInListsOfTables) {
  const TomlTable root = TomlTable::parse("[[a]]\nx = 1\n[[a]]\nx = 2\nb = { y = 1, z = 2 }\n", "f").value();
  for (const TomlTable& item : root.tables("a")) {
    EXPECT_GT(item.get<double>("x"), 0);
    item.table("b").find<uint64_t>("y");
  }
  EXPECT_EQ(root.finish().error().message, "f:5: unknown key a.b.z");
}

}  // namespace
}  // namespace keel
