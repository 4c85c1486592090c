#include "store/receipts/receipt_files.hpp"

#include <charconv>

#include "archive/record_file.hpp"
#include "store/unusable_files.hpp"

namespace meridian::store {
namespace {

using archive::Window;

const char* const receipts_folder = "receipts";
constexpr std::uint8_t receipt_format = 1;

std::string receipts_of_page(Window page) { return fmt::format("{}/{:012}", receipts_folder, page); }
std::string receipt_path(Window window) {
  return fmt::format("{}/{:012}", receipts_of_page(archive::page_start(window)), window);
}

std::vector<Window> numbered_in(Disk& disk, const std::string& folder) {
  std::vector<Window> numbers;
  for (const std::string& name : disk.list(folder)) {
    Window number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    if (name == fmt::format("{:012}", number)) numbers.push_back(number);
  }
  return numbers;
}

void make_receipt_folders(Disk& disk, Window page) {
  disk.make_folder(receipts_folder);
  disk.make_folder(receipts_of_page(page));
}

}  // namespace

std::optional<CountedBlocks> read_receipt(Disk& disk, Window window,
                                          const std::function<bool(archive::Stream)>& is_wanted) {
  std::optional<Bytes> record;
  try {
    record = archive::read_record(disk, receipt_path(window), receipt_format).content;
  } catch (const NoPermission& error) {
    throw ReceiptForbidden(error, window);
  }
  if (!record) return std::nullopt;
  CountedBlocks blocks;
  archive::CountedBlock block;  // Reused, as a plot of an hour passes over a million of them.
  Reader reader(*record);
  for (auto left = reader.read<std::uint32_t>(); left > 0; --left) {
    reader(block);
    if (!is_wanted || is_wanted(block.stream)) blocks.push_back(block);
  }
  return blocks;
}

void write_receipt(Disk& disk, Window window, const CountedBlocks& blocks) {
  const Window page = archive::page_start(window);
  make_receipt_folders(disk, page);
  unless_unusable([&] { archive::write_record_file(disk, receipt_path(window), receipt_format, blocks); });
  disk.sync_names(receipts_of_page(page));
  disk.sync_names(receipts_folder);
}

void remove_receipts(Disk& disk, Window page, const archive::WindowSet& windows) {
  make_receipt_folders(disk, page);
  for (const Window window : numbered_in(disk, receipts_of_page(page))) {
    if (windows.contains(window)) unless_unusable([&] { disk.remove(receipt_path(window)); });
  }
  if (disk.list(receipts_of_page(page)).empty()) disk.remove(receipts_of_page(page));
}

archive::WindowSet list_receipts(Disk& disk) {
  archive::WindowSet windows;
  if (std::ranges::count(disk.list(), receipts_folder) == 0) return windows;
  for (const Window page : numbered_in(disk, receipts_folder)) {
    for (const Window window : numbered_in(disk, receipts_of_page(page))) windows.add({window, window + 1});
  }
  return windows;
}

}  // namespace meridian::store
