#include "cli/image/image.h"

#include <fmt/ranges.h>

#include "cli/image/catalog.h"
#include "cli/image/command.h"
#include "cli/image/defaults.h"
#include "cli/image/user.h"
#include "cli/terminal.h"
#include "client/number.h"
#include "client/sha256.h"
#include "config/files.h"
#include "files/compression.h"
#include "protocol/limits.h"
#include "protocol/program/image_variables.h"

namespace keel::cli {
namespace image {
namespace {

constexpr size_t kLargestArchive = 2 * limits::kRoot;
// Of a layer, and of all so far. A later layer may remove some of the files.
constexpr size_t kLargestLayer = 2 * limits::kRoot;
constexpr const char* kDockersPath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

uint16_t exposed_port(const Json& settings) {
  std::set<uint64_t> ports;
  for (const auto& [exposed, unused] : field<std::map<std::string, Json>>(settings, "ExposedPorts")) {
    const size_t slash = exposed.find('/');
    if (slash == std::string::npos || exposed.ends_with("/tcp"))
      ports.insert(or_throw(parse_number(exposed.substr(0, slash), "an exposed port")));
  }
  if (ports.size() > 1 || (!ports.empty() && *ports.begin() > UINT16_MAX)) {
    refuse(reason::kImageNeedsChoice,
           "it exposes {}. Choose the port for requests with --http, or give 0 for none",
           fmt::join(ports, " and "));
  }
  return ports.empty() ? 0 : *ports.begin();
}

// As in `docker run`: arguments replace the command, and another entrypoint drops it.
Command command_of(const Json& settings, const ImageOptions& options, const Command& arguments) {
  Command command = options.program ? Command{*options.program} : field<Command>(settings, "Entrypoint");
  if (command == Command{""}) command.clear();
  const Command rest = options.program || !arguments.empty() ? arguments : field<Command>(settings, "Cmd");
  command.insert(command.end(), rest.begin(), rest.end());
  if (command.empty())
    refuse(reason::kImageNeedsChoice, "it has no entrypoint and no command. Give --program");
  if (std::ranges::any_of(command,
                          [](const std::string& word) { return word.find('\0') != std::string::npos; }))
    refuse(reason::kBadImage, "its command has a NUL byte");
  return command;
}

void lay(const Package& package, const Image& image, files::Layers& root) {
  const auto digests = field<std::vector<std::string>>(image.configuration.at("rootfs"), "diff_ids");
  if (digests.size() != image.layers.size())
    refuse(reason::kBadImage, "it has {} layers, and digests for {}", image.layers.size(), digests.size());
  for (size_t i = 0; i < digests.size(); ++i) {
    const std::string layer = fmt::format("layer {} of {}", i + 1, digests.size());
    std::string tar =
        or_throw(files::decompress(package.read(image.layers[i], kLargestLayer), kLargestLayer), layer + ' ');
    if (sha256(tar) != sha256_in(digests[i]))
      refuse(reason::kBadImage, "{} does not match its digest: it is damaged, or encrypted", layer);
    or_throw(root.add(std::move(tar)), layer + ": ");
  }
}

Json variables_of(const Json& settings, const User& user) {
  Json variables{{"PATH", kDockersPath}, {"HOME", user.home}};
  if (user.ids != kRootsIds) variables[kUserVariable] = user.ids;
  for (const std::string& text : field<std::vector<std::string>>(settings, "Env")) {
    if (const size_t equals = text.find('='); equals != std::string::npos)
      variables[text.substr(0, equals)] = text.substr(equals + 1);
  }
  if (const auto workdir = "/" / files::from_top(field<std::string>(settings, "WorkingDir")); workdir != "/")
    variables[kWorkdirVariable] = workdir;
  return variables;
}

void take(const Package& package, const ImageOptions& options, VmSpec& spec, const Json& running) {
  std::vector<Image> images = images_in(package);
  if (images.empty())
    refuse(reason::kBadImage,
           "it has no image of an OCI layout or of `docker save`. Plain files go to --root");
  const Image image = choose(std::move(images), options.name);
  const auto settings = field<Json>(image.configuration, "config");
  // These refusals need no layer, so they come at once.
  Defaults defaults(running, spec);
  defaults.take_port([&] { return exposed_port(settings); });
  const bool is_images_command = !options.program && spec.arguments.empty();
  Command command = command_of(settings, options, spec.arguments);

  files::Layers root(kLargestLayer);
  lay(package, image, root);
  // HOME is that of the user who runs the program, whoever chose that.
  const std::optional<std::string> own = defaults.own_user();
  User user = find_user(
      options.user.value_or(own ? own->substr(0, own->find(':')) : field<std::string>(settings, "User")),
      root);
  if (options.user) spec.environment[kUserVariable] = user.ids;
  // Of a user who was chosen earlier the VM has only the numbers, which this image may give to somebody else.
  if (own && !spec.environment.contains(kUserVariable)) user.home = defaults.old_home().value_or(user.home);
  const Json variables = defaults.take_variables(variables_of(settings, user));
  const Surroundings in{root, variables.value("PATH", kDockersPath), variables.value(kWorkdirVariable, "/")};
  or_throw(root.make_folder(in.workdir), "the working folder ");
  for (const auto& [volume, unused] : field<std::map<std::string, Json>>(settings, "Volumes"))
    or_throw(root.make_folder(volume), "the volume ");
  command = resolve(std::move(command), in);
  spec.program_name = command.front();
  spec.arguments.assign(command.begin() + 1, command.end());
  if (is_images_command && !options.confirms_command && defaults.displaces_command()) {
    refuse(
        reason::kImageNeedsChoice,
        "the VM runs a command that is not its image's. Give that again, or a bare -- for the image's, `{}`",
        fmt::join(command, " "));
  }
  if (is_images_command) defaults.take_command();
  defaults.record();
  spec.has_root = true;
  spec.program = or_throw(root.pack(limits::kRoot));
}

bool holds_images(const std::function<Package()>& open) try {
  return !images_in(open()).empty();
} catch (const Error&) {
  return false;
} catch (const Json::exception&) {
  return false;
}

}  // namespace
}  // namespace image

Result<> take_image(const ImageOptions& options, VmSpec& spec, const Json& running) {
  using image::or_throw, image::Package;
  const auto refusal = [&](const Error& error) {
    const std::string limit = fmt::format(". A VM's root has at most {} MiB", limits::kRoot / MiB);
    return reword(error, "the image {}: {}{}", options.path.native(), printable(error.message),
                  error.code == Errc::too_large ? limit : "");
  };
  try {
    std::error_code ignored;  // Reading it will say what is wrong.
    const bool is_folder = std::filesystem::is_directory(options.path, ignored);
    const std::string tar =
        is_folder ? ""
                  : or_throw(files::decompress(or_throw(read_file(options.path, image::kLargestArchive)),
                                               image::kLargestArchive),
                             "it ");
    image::take(is_folder ? Package::in_folder(options.path) : Package::in_archive(tar), options, spec,
                running);
    return {};
  } catch (const Error& error) {
    return refusal(error);
  } catch (const Json::exception& error) {
    return refusal(
        fail(Errc::invalid, reason::kBadImage, "its description is malformed: {}", error.what()).value());
  }
}

bool folder_holds_images(const std::filesystem::path& folder) {
  return image::holds_images([&] { return image::Package::in_folder(folder); });
}

bool archive_holds_images(std::string_view tar) {
  return image::holds_images([&] { return image::Package::in_archive(tar); });
}

}  // namespace keel::cli
