#include "cli/image/catalog.h"

#include <fmt/ranges.h>

namespace keel::cli::image {
namespace {

using Names = std::set<std::string>;

constexpr std::string_view kPlatform = "linux/amd64";
constexpr size_t kShortId = 12;
constexpr int kMostManifests = 1000;  // Indexes can name each other many times over.

Blob blob_of(const Json& descriptor) {
  const std::string hash = sha256_in(descriptor.at("digest"));
  return {"blobs/sha256/" + hash, hash};
}

// An index may list anything else beside its images, and that is no error.
bool may_be_manifest(const Json& descriptor) {
  static const std::set<std::string> kTypes{"", "application/vnd.oci.image.manifest.v1+json",
                                            "application/vnd.oci.image.index.v1+json",
                                            "application/vnd.docker.distribution.manifest.v2+json",
                                            "application/vnd.docker.distribution.manifest.list.v2+json"};
  return kTypes.contains(field<std::string>(descriptor, "mediaType"));
}

class Catalog {
 public:
  explicit Catalog(const Package& package) : package_(package) {}

  void read_docker_manifest(const Json& manifest) {
    for (const Json& entry : manifest) {
      // The configuration's digest is in its file's name, in a form that differs from tool to tool.
      const std::string file = entry.at("Config");
      const std::string stem = std::filesystem::path(file).stem();
      const std::string hash = stem.substr(stem.find(':') + 1);
      std::vector<Blob> layers;
      for (const std::string& path : field<std::vector<std::string>>(entry, "Layers"))
        layers.push_back({path});
      add({file, sha256_in("sha256:" + hash)}, std::move(layers), field<Names>(entry, "RepoTags"), "");
    }
  }

  void read_index(const Json& index, const Names& inherited) {
    for (const Json& descriptor : field(index, "manifests", Json::array())) {
      if (++manifests_ > kMostManifests)
        refuse(reason::kBadImage, "it has over {} manifests", kMostManifests);
      if (!may_be_manifest(descriptor)) continue;
      Names names = inherited;
      const auto annotations = field<Json>(descriptor, "annotations");
      for (const char* key : {"org.opencontainers.image.ref.name", "io.containerd.image.name"}) {
        if (annotations.contains(key)) names.insert(field<std::string>(annotations, key));
      }
      // `docker save` keeps an index whole, although it has pulled only one of its platforms.
      const Blob blob = blob_of(descriptor);
      if (descriptor.contains("platform") && !package_.has(blob.path)) continue;
      const Json manifest = package_.read_json(blob);
      if (manifest.contains("manifests")) {
        read_index(manifest, names);
      } else {
        read_manifest(manifest, names, field<std::string>(field<Json>(descriptor, "platform"), "variant"));
      }
    }
  }

  std::vector<Image> images;

 private:
  void read_manifest(const Json& manifest, const Names& names, const std::string& variant) {
    // Signatures and other artifacts have manifests too.
    const auto type = field<std::string>(manifest.at("config"), "mediaType");
    if (type != "application/vnd.oci.image.config.v1+json" &&
        type != "application/vnd.docker.container.image.v1+json")
      return;
    std::vector<Blob> layers;
    for (const Json& layer : field(manifest, "layers", Json::array())) layers.push_back(blob_of(layer));
    add(blob_of(manifest.at("config")), std::move(layers), names, variant);
  }

  // One image may be listed many times, and keeps the layers with which it was listed first.
  void add(const Blob& configuration, std::vector<Blob> layers, const Names& names,
           const std::string& variant) {
    if (const auto known = std::ranges::find(images, configuration.sha256, &Image::id); known != images.end())
      return known->names.insert(names.begin(), names.end());
    Image image{configuration.sha256, names, "", package_.read_json(configuration), std::move(layers)};
    const auto part = [&](const char* name) {
      return field<std::string>(image.configuration, name, "unknown");
    };
    image.platform = part("os") + '/' + part("architecture");
    if (const auto level = field(image.configuration, "variant", variant); !level.empty() && level != "v1")
      image.platform += '/' + level;
    // That is how BuildKit marks its attestations.
    if (image.platform != "unknown/unknown") images.push_back(std::move(image));
  }

  const Package& package_;
  int manifests_ = 0;
};

// Tools put a registry before the name that they were given.
bool answers_to(const Image& image, const std::string& name) {
  return (name.size() >= kShortId && image.id.starts_with(name)) ||
         std::ranges::any_of(image.names,
                             [&](const std::string& own) { return ('/' + own).ends_with('/' + name); });
}

std::string list_of(const std::vector<Image>& images) {
  std::string text;
  for (const Image& image : images)
    text += fmt::format("\n  {}  {}  {}", image.id.substr(0, kShortId), image.platform,
                        fmt::join(image.names, ", "));
  return text;
}

}  // namespace

// Since version 25 `docker save` writes both lists. Its own comes first, as that is the one that it loads.
std::vector<Image> images_in(const Package& package) {
  Catalog catalog(package);
  if (package.has("manifest.json")) {
    if (const Json manifest = package.read_json({"manifest.json"}); manifest.is_array())
      catalog.read_docker_manifest(manifest);
  }
  if (package.has("oci-layout")) catalog.read_index(package.read_json({"index.json"}), {});
  return std::move(catalog.images);
}

Image choose(std::vector<Image> images, const std::optional<std::string>& name) {
  const auto keep = [&](const auto& wanted) {
    if (std::ranges::none_of(images, wanted)) return false;
    std::erase_if(images, std::not_fn(wanted));
    return true;
  };
  if (name && !keep([&](const Image& image) { return answers_to(image, *name); }))
    refuse(reason::kImageNeedsChoice, "it has no image named {}. It has:{}", *name, list_of(images));
  if (!keep([](const Image& image) { return image.platform.starts_with(kPlatform); }))
    refuse(reason::kImageNeedsFeature, "Keel runs only images for {}, and no other architecture or system:{}",
           kPlatform, list_of(images));
  // Of one image's builds for several levels of x86-64, the lowest runs on every host.
  const Image first = std::ranges::min(images, {}, &Image::platform);
  std::erase_if(images, [&](const Image& image) {
    return image.names == first.names && image.platform != first.platform;
  });
  if (images.size() > 1)
    refuse(reason::kImageNeedsChoice, "it has several images. Choose one with --image-name:{}",
           list_of(images));
  return std::move(images.front());
}

}  // namespace keel::cli::image
