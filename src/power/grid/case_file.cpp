#include "grid/case_file.hpp"

#include "base/disk.hpp"
#include "grid/controls.hpp"
#include "grid/formats/cgmes/reader.hpp"
#include "grid/formats/matpower.hpp"
#include "grid/formats/raw.hpp"
#include "grid/places_table.hpp"
#include "tables/text.hpp"

namespace meridian::grid {
namespace {

constexpr std::uintmax_t case_bytes_max = std::uintmax_t{1} << 29;

std::string with_plain_blanks(std::string_view text) {
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
  if (text.ends_with('\x1A')) text.remove_suffix(1);  // DOS's end of file.
  std::string plain;
  plain.reserve(text.size());
  for (std::size_t i = 0; i < text.size(); ++i) {
    const bool line_end = text.substr(i).starts_with("\r\n");
    const bool no_break_space = text.substr(i).starts_with("\xC2\xA0");
    plain += no_break_space ? ' ' : text[i] == '\r' ? '\n' : text[i];
    if (line_end || no_break_space) ++i;
  }
  return plain;
}

}  // namespace

ImportedCase parse_case(std::string_view text, const std::string& name) {
  if (text.starts_with("PK\3\4") || text.starts_with("PK\5\6"))
    return cgmes::read_model(cgmes::files_in_zip(text, name), name);
  if (text.find('\0') != std::string_view::npos) {
    throw Error(
        "{}:1: this isn't UTF-8 text; a case should be a CGMES zip, a MATPOWER .m file or a PSS/E .raw file",
        name);
  }
  const std::string plain = with_plain_blanks(text);
  // A RAW file starts with a number or a comment of its own kind, and a program can't.
  const std::string_view start = tables::trim(plain);
  if (start.empty()) throw Error("{}:1: the file is empty", name);
  if (start.starts_with('{')) throw Error("{}:1: JSON cases such as RAWX aren't read; save it as RAW", name);
  if (start.starts_with('<')) {
    throw Error("{}:1: this is XML. A CGMES model is several files: give their folder, or a zip of them",
                name);
  }
  const bool raw = std::string_view("0123456789,@").find(start.front()) != std::string_view::npos;
  return raw ? parse_raw(plain, name) : parse_matpower(plain, name);
}

ImportedCase import_case(const std::filesystem::path& path) {
  std::error_code unknown_size;
  if (std::filesystem::is_directory(path, unknown_size))
    return cgmes::read_model(cgmes::files_in_folder(path), path.string());
  if (std::filesystem::file_size(path, unknown_size) > case_bytes_max && !unknown_size) {
    throw Error("{}: a case can be at most {} MiB", path.string(), case_bytes_max >> 20);
  }
  ImportedCase imported = parse_case(read_file(path), path.string());
  const std::filesystem::path places = path.parent_path() / (path.stem().string() + "_places.csv");
  if (std::filesystem::exists(places)) {
    read_places(imported.network, places);
    imported.notes.push_back("substations and coordinates come from " + places.string());
  }
  return imported;
}

void write_case(const std::filesystem::path& path, const Network& network) {
  write_file(path, format_case(network));
}

}  // namespace meridian::grid
