#include "backup/backup_folder.hpp"

#include <sys/file.h>

#include "archive/record_file.hpp"
#include "store/segments/segment.hpp"
#include "store/unusable_files.hpp"

namespace meridian::backup {
namespace {

namespace fs = std::filesystem;

constexpr std::uint8_t backup_format = 1;
constexpr std::array manifest_names{"manifest", "manifest-spare"};
constexpr std::array piece_folders{"pieces", "pieces-spare"};
constexpr const char* pages_folder = "archive";
constexpr const char* lock_name = "lock";

std::vector<std::string> paths_of_piece(const Digest& digest, Copies copies) {
  const std::string name = to_hex(digest);
  std::vector<std::string> paths;
  for (const char* folder : std::span(piece_folders).first(static_cast<std::size_t>(copies)))
    paths.push_back(fmt::format("{}/{}/{}", folder, name.substr(0, 2), name));
  return paths;
}

std::set<std::string> pieces_named_in(const Manifest& manifest) {
  std::set<std::string> pieces;
  const auto name_pieces = [&](const std::vector<FileCopy>& files, Copies copies) {
    for (const FileCopy& file : files) {
      for (const Digest& piece : file.pieces)
        std::ranges::move(paths_of_piece(piece, copies), std::inserter(pieces, pieces.end()));
    }
  };
  name_pieces(manifest.site_files, Copies::two);
  name_pieces({manifest.logbook}, Copies::two);
  for (const StoreCopy& store : manifest.stores) name_pieces(store.side_files, store.copies());
  return pieces;
}

std::string path_of_index(PageEntry page) {
  return fmt::format("{}/index-{}", BackupFolder::folder_of_page(page.page), page.run);
}

std::optional<Bytes> read_piece(Disk& disk, const std::string& path, const Digest& digest) {
  std::optional<Bytes> bytes = store::unless_unusable([&] { return disk.read_whole(path); });
  return bytes && sha256(*bytes) == digest ? std::move(bytes) : std::nullopt;
}

}  // namespace

std::string Manifest::times_of(WindowSpan span) const {
  const auto start_of = [&](Window window) {
    return format_time(SlotRate{rate}.time_of(archive::first_slot_of(window)));
  };
  return fmt::format("from {} to {}", start_of(span.from), start_of(span.until));
}

BackupFolder::BackupFolder(const fs::path& path, Use use, const OnDamage& on_damage) : path_(path) {
  if (!fs::is_directory(path) && (use == Use::reading || fs::exists(path)))
    throw Error("{} is not a folder", path.string());
  disk_ = open_disk(path);
  file_system_.emplace(path);
  // NFS shows other machines only the lock of a file. A backup has that once a run has taken it for its own.
  lock(path, "re", use);
  const bool has_lock_file = fs::exists(path / lock_name);
  if (has_lock_file) lock(path / lock_name, use == Use::writing ? "ae" : "re", use);

  std::vector<Manifest> sound;
  std::vector<std::string> unsound;
  for (const char* name : manifest_names) {
    auto manifest = archive::read_record_file<Manifest>(*disk_, name, backup_format).content;
    manifest ? sound.push_back(*std::move(manifest)) : unsound.push_back(name);
  }
  if (!sound.empty()) {
    manifest_ = *std::ranges::max_element(sound, {}, &Manifest::run);
    if (manifest_.run == 0 && use == Use::reading)
      throw Error("the first backup into {} never finished: run it again", path.string());
    for (const std::string& name : unsound)
      on_damage(name + " is damaged or missing. Its other copy is sound.");
    kept_pieces_ = pieces_named_in(manifest_);
    if (use == Use::writing && !has_lock_file) lock(path / lock_name, "ae", use);
    return;
  }
  // Unnamed files are removed, so the folder must have none of anybody else's.
  const auto is_harmless = [](const std::string& name) {
    return name == "lost+found" || name == "manifest.draft" || name == lock_name;
  };
  if (use == Use::reading || !std::ranges::all_of(disk_->list(), is_harmless)) {
    throw Error("{} is not a backup, or else both {} and {} are damaged or missing", path.string(),
                manifest_names[0], manifest_names[1]);
  }
  fs::permissions(path, fs::perms::owner_all);
  if (!has_lock_file) lock(path / lock_name, "ae", use);
}

void BackupFolder::lock(const fs::path& path, const char* mode, Use use) {
  const auto& file = locks_.emplace_back(std::fopen(path.c_str(), mode), std::fclose);
  if (!file) throw Error("{}: {}", path.string(), std::generic_category().message(errno));
  if (flock(fileno(file.get()), LOCK_NB | (use == Use::writing ? LOCK_EX : LOCK_SH)) != 0)
    throw Error("another command is using {}", path_.string());
}

void BackupFolder::commit(Manifest manifest) {
  file_system_->sync();
  for (const char* name : manifest_names) archive::write_record_file(*disk_, name, backup_format, manifest);
  manifest_ = std::move(manifest);
}

void BackupFolder::remove_unfinished_runs() {
  std::error_code none_yet;
  std::set<fs::path> unnamed(fs::directory_iterator(path_ / pages_folder, none_yet), {});
  for (const PageEntry page : manifest_.pages) unnamed.erase(path_ / folder_of_page(page.page));
  for (const fs::path& folder : unnamed) fs::remove_all(folder);
  remove_unnamed_since(0);
}

void BackupFolder::remove_unnamed_since(std::uint64_t run) {
  const auto keep_only = [this](const std::string& folder, const std::set<std::string>& named) {
    std::vector<fs::path> unnamed;
    std::error_code none_yet;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(path_ / folder, none_yet)) {
      if (!entry.is_directory() && !named.contains(entry.path().lexically_relative(path_)))
        unnamed.push_back(entry);
    }
    for (const fs::path& file : unnamed) fs::remove(file);
  };

  kept_pieces_ = pieces_named_in(manifest_);
  for (const char* folder : piece_folders) keep_only(folder, kept_pieces_);

  for (const PageEntry page : manifest_.pages) {
    const std::optional<PageIndex> index = page.run >= run ? read_index(page) : std::nullopt;
    if (!index) continue;
    const std::string folder = folder_of_page(page.page);
    std::set<std::string> named{path_of_index(page)};
    for (const WindowEntry& entry : index->windows) {
      for (const std::uint32_t generation : entry.generations)
        named.insert(folder + "/" + store::SegmentId{entry.window, generation}.name());
    }
    keep_only(folder, named);
  }
}

// It isn't synced until the commit. One that a failed run has left may be sound only in the system's cache.
Digest BackupFolder::put_piece(ByteView bytes, Copies copies) {
  const Digest digest = sha256(bytes);
  for (const std::string& path : paths_of_piece(digest, copies)) {
    if (!kept_pieces_.insert(path).second && read_piece(*disk_, path, digest)) continue;
    fs::create_directories((path_ / path).parent_path());
    write_file(path_ / path, as_text(bytes), true);
  }
  return digest;
}

FileCopy BackupFolder::put_file(const std::string& name, ByteView content) {
  FileCopy copy{{name, content.size()}};
  for (std::size_t size = 0; !content.empty(); content = content.subspan(size)) {
    size = std::min(content.size(), store::SideFilePiece::bytes_max);
    copy.pieces.push_back(put_piece(content.first(size), Copies::two));
  }
  return copy;
}

bool BackupFolder::read_file(const FileCopy& file, Copies copies, const std::string& owner,
                             const OnDamage& on_damage, const std::function<void(ByteView)>& visit) const {
  bool is_whole = true;
  std::uint64_t left = file.source.size;
  for (const Digest& digest : file.pieces) {
    std::optional<Bytes> piece;
    std::vector<std::string> unsound;
    for (const std::string& path : paths_of_piece(digest, copies)) {
      std::optional<Bytes> copy = read_piece(*disk_, path, digest);
      copy ? piece.swap(copy) : unsound.push_back(path);
    }
    for (const std::string& path : unsound) {
      on_damage(fmt::format("{} is damaged or missing. It is a part of {}'s file {}{}.", path, owner,
                            file.source.name, piece ? ", and its other copy is sound" : ""));
    }
    is_whole &= piece.has_value();
    if (!piece) piece.emplace(std::min<std::uint64_t>(left, store::SideFilePiece::bytes_max));
    left -= piece->size();
    visit(*piece);
  }
  return is_whole;
}

std::string BackupFolder::folder_of_page(Window page) { return fmt::format("{}/{:012}", pages_folder, page); }

std::optional<PageIndex> BackupFolder::read_index(PageEntry page) const {
  return archive::read_record_file<PageIndex>(*disk_, path_of_index(page), backup_format).content;
}

std::optional<PageIndex> BackupFolder::read_index(PageEntry page, const OnDamage& on_damage) const {
  std::optional<PageIndex> index = read_index(page);
  if (!index) {
    on_damage(fmt::format("{} is damaged or missing. It lists what the backup has {}.", path_of_index(page),
                          manifest_.times_of({page.page, page.page + archive::page_windows})));
  }
  return index;
}

void BackupFolder::write_index(PageEntry page, const PageIndex& index) {
  fs::create_directories(path_ / folder_of_page(page.page));
  archive::write_record_file(*disk_, path_of_index(page), backup_format, index);
}

}  // namespace meridian::backup
