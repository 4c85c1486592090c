#include "store/read/side_files.hpp"

namespace meridian::store {
namespace {

void add_side_files(Disk& disk, const std::string& folder, std::vector<SideFile>& files) {
  for (const std::string& entry : disk.list(folder)) {
    const std::string name = folder.empty() ? entry : fmt::format("{}/{}", folder, entry);
    if (!is_side_file(name)) continue;
    if (disk.is_folder(name)) {
      add_side_files(disk, name, files);
    } else if (const auto file = disk.open(name)) {
      files.push_back({name, file->size(), file->identity()});
    }
  }
}

}  // namespace

bool is_side_file(std::string_view name) {
  constexpr std::array of_this_disk{"",      "receipts", "coverage", "origin",  "damage",
                                    "probe", "compared", "intents",  "reserve", "lost+found"};
  constexpr std::array prefixes{".", "change-", "changes-", "ledger-"};
  constexpr std::array of_blocks{".segment", ".page", ".catalogue", ".log"};
  constexpr std::array unfinished{".draft", ".unfinished", ".aside"};
  const std::string_view top = name.substr(0, name.find('/'));
  return name.find("..") == std::string_view::npos && std::ranges::count(of_this_disk, top) == 0 &&
         top != "summaries" &&
         std::ranges::none_of(prefixes, [&](const char* prefix) { return top.starts_with(prefix); }) &&
         std::ranges::none_of(of_blocks, [&](const char* suffix) { return top.ends_with(suffix); }) &&
         std::ranges::none_of(unfinished, [&](const char* suffix) { return name.ends_with(suffix); });
}

SideFiles list_side_files(Disk& disk, const ListSideFiles& request) {
  SideFiles answer{request.id};
  add_side_files(disk, "", answer.files);
  return answer;
}

SideFilePiece read_side_file(Disk& disk, const ReadSideFile& request) {
  const auto file = is_side_file(request.name) ? disk.open(request.name) : nullptr;
  if (!file) return {request.id};
  Bytes bytes(SideFilePiece::bytes_max);
  bytes.resize(file->read_at(request.offset, bytes));
  return {request.id, file->identity(), std::move(bytes)};
}

}  // namespace meridian::store
