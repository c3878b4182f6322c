#include "backup/object.h"

#include <gtest/gtest.h>

#include "backup/location.h"
#include "protocol/wire/reasons.h"

namespace keel::backup {
namespace {

const VmFolder kVm{"a.b", {0xab}};

struct Sealed {
  Sealed() {
    const std::string content(kPageSize, 's');
    patch.resize(write_page_patch(patch.data(), Space::disk, 1, content.data()) - patch.data());
    bytes = seal(kVm, name, VmKey(key.public_key()), description, {{.guest = Bytes(patch)}});
  }

  SecretKey key = SecretKey::generate();
  Description description{{1, 2, 3}, {{"app", "teller"}}, "london", false, {{"pay.example", {{"a", 1}}}}};
  ObjectName name{
      .number = 5, .base = 2, .position = {{3}, 40}, .time_ms = 9, .key_id = key.public_key().id()};
  std::string patch = std::string(kMaxPatchSize, '\0');
  std::string bytes;
};

TEST(Objects, AreCompressedAndEncryptedAndComeBackWhole) {
  const Sealed object;
  EXPECT_LT(object.bytes.size(), 400);
  EXPECT_EQ(object.bytes.find("teller"), std::string::npos);
  const Contents contents = unseal(kVm, object.name, object.key, object.bytes).value();
  EXPECT_EQ(contents.description, object.description);
  EXPECT_EQ(contents.changes.view(), object.patch);
}

TEST(Objects, CannotBeRenamedOrGivenToAnotherVm) {
  const Sealed object;
  const auto refusal = [&](const VmFolder& vm, const ObjectName& name) {
    return unseal(vm, name, object.key, object.bytes).error().reason;
  };
  EXPECT_EQ(refusal({kVm.name, {1}}, object.name), reason::kObjectDamaged.name);
  for (const auto field : {&ObjectName::number, &ObjectName::base, &ObjectName::allowance_kib}) {
    ObjectName other = object.name;
    ++(other.*field);
    EXPECT_EQ(refusal(kVm, other), reason::kObjectDamaged.name);
  }
  ObjectName spliced = object.name;
  spliced.parent = "00";
  EXPECT_EQ(refusal(kVm, spliced), reason::kObjectDamaged.name);
}

TEST(Names, KeepTheirTextAndSortMarksAndThenTheNewestFirst) {
  const std::string text = "999999999994-2-3-40-1799141400000-7-0a0b0c0d-aa-bb";
  EXPECT_EQ(ObjectName::parse(text)->as_head(), (BackupHead{5, 2, {{3}, 40}, 1'799'141'400'000}));
  EXPECT_LT(ObjectName{.number = 10}.text(), text);
  EXPECT_LT((Mark{Mark::Kind::deleted, 9}.text()), ObjectName{.number = 999'999'999'999}.text());
  EXPECT_EQ(Mark::parse("0-began-17")->time_ms, 17);
  EXPECT_EQ(VmFolder::parse("a.b.00000000000000ab"), kVm);
  for (const std::string& other : {std::string(), text + "-", "0" + text, text + "/..",
                                   std::string("lost+found"), std::string("...00000000000000ab")})
    EXPECT_FALSE(ObjectName::parse(other) || Mark::parse(other) || VmFolder::parse(other)) << other;
}

TEST(Keys, WithAnyMistypedCharacterAreRefused) {
  const SecretKey key = SecretKey::generate();
  const std::string text = key.public_key().text();
  EXPECT_EQ(SecretKey::parse(key.text())->public_key().text(), text);
  EXPECT_EQ(PublicKey::parse(text)->text(), text);
  EXPECT_FALSE(PublicKey::parse(key.text()) || SecretKey::parse(text) ||
               PublicKey::parse(PublicKey().text()));
  for (size_t at = 0; at < text.size(); ++at) {
    std::string mistyped = text;
    mistyped[at] = text[at] == '0' ? '1' : '0';
    EXPECT_FALSE(PublicKey::parse(mistyped) || PublicKey::parse(text.substr(0, at))) << at;
  }
}

TEST(Buckets, AreNamedByPath) {
  const Bucket bucket = Bucket::parse("https://store.example:9000/vault/prod/eu/").value();
  EXPECT_EQ(bucket.url, "https://store.example:9000/vault");
  EXPECT_EQ(bucket.prefix, "prod/eu/");
  for (const char* text :
       {"s3://vault", "https://store.example", "https://me:secret@store.example/vault",
        "https://store.example/vault?x", "https://store.example/vault/../a", "https:///vault"})
    EXPECT_FALSE(Bucket::parse(text)) << text;
}

}  // namespace
}  // namespace keel::backup
