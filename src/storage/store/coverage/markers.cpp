#include "store/coverage/markers.hpp"

#include "base/disk.hpp"
#include "base/log.hpp"

namespace meridian::store {
namespace {

std::string marker_of_store(NodeId store) { return fmt::format("node-{}.has_run", store); }

}  // namespace

bool has_marker(const site::Site& site, const std::string& name) {
  std::error_code error;
  const bool exists = !site.folder.empty() && std::filesystem::exists(site.folder / name, error);
  if (error) throw DiskError("{}: can't list: {}", site.folder.string(), error.message());
  return exists;
}

bool has_run(const site::Site& site, NodeId store) { return has_marker(site, marker_of_store(store)); }

void mark_as_run(const site::Site& site, NodeId store) {
  try {
    if (!site.folder.empty() && !has_run(site, store))
      open_disk(site.folder)->replace_whole(marker_of_store(store), {});
  } catch (const DiskError& error) {
    log::warn("can't note in the site's folder that this store has run: {}", error.what());
  }
}

}  // namespace meridian::store
