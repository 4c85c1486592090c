#include "store/receipts/receipt_service.hpp"

#include "archive/block_codec.hpp"

namespace meridian::store {
namespace {

using archive::CountedBlock;

// For one reply. Each is passed by one window at most.
constexpr std::size_t receipts_max = 512;
constexpr std::size_t receipt_blocks_max = 32 << 10;
constexpr std::size_t counted_windows_max = 64;
constexpr std::uint64_t counted_bytes_max = 128 << 20;

constexpr std::size_t counted_windows_kept = 16;

// Returns the number of blocks that it has added.
std::size_t add_receipt(Disk& disk, Window window, const std::function<bool(Stream)>& is_wanted,
                        archive::Receipts& answer) {
  std::optional<CountedBlocks> blocks = read_receipt(disk, window, is_wanted);
  if (blocks) return answer.receipts.emplace_back(window, *std::move(blocks)).blocks.size();
  answer.unreadable.push_back({window, window + 1});
  return 0;
}

const CountedBlock* find_counted(const auto& windows, Window window, const archive::BlockInfo& block) {
  const auto known = std::ranges::find(windows, window, &archive::CountedWindow::window);
  if (known == windows.end()) return nullptr;
  const auto found = std::ranges::lower_bound(known->blocks, block.stream, {}, &CountedBlock::stream);
  return found != known->blocks.end() && found->stream == block.stream &&
                 found->print == CountedBlock::print_of(block.fingerprint)
             ? &*found
             : nullptr;
}

}  // namespace

ReceiptService::Job ReceiptService::receipts(std::uint64_t id, archive::WindowSpan span,
                                             std::function<bool(BlockKey)> is_wanted) {
  return [this, is_wanted = std::move(is_wanted), left = WindowSet(span).shared_with(coverage_.receipts()),
          answer = archive::Receipts{.id = id}]() mutable {
    for (std::size_t blocks = 0; !left.empty();) {
      const Window window = left.take_first();
      if (blocks >= receipt_blocks_max || answer.receipts.size() + answer.unreadable.size() == receipts_max) {
        answer.next = window;
        break;
      }
      blocks +=
          add_receipt(disk_, window, [&](Stream stream) { return is_wanted({window, stream}); }, answer);
    }
    return std::move(answer);
  };
}

// Memory is looked at before the segments. Whatever comes after that is a late write, of which the asker
// hears.
ReceiptService::Job ReceiptService::counts(const archive::AskCounts& request) {
  const auto [from, until] = request.span;
  if (from < 0 || until <= from || until > archive::window_end)
    throw Malformed("a request to count blocks makes no sense");
  return [this, span = request.span, receipts = WindowSet(request.span).shared_with(coverage_.receipts()),
          answer = archive::Receipts{.id = request.id, .uncounted = open_.unsealed().spans()}]() mutable {
    WindowSet left = receipts;
    for (const Window window : segment_store_.windows(span.from, span.until, counted_windows_max + 1))
      left.add({window, window + 1});
    std::size_t blocks = 0;
    for (std::uint64_t bytes = 0; !left.empty();) {
      const Window window = left.take_first();
      if (answer.held.size() == counted_windows_max || blocks >= receipt_blocks_max ||
          bytes >= counted_bytes_max) {
        answer.next = window;
        break;
      }
      if (receipts.contains(window)) blocks += add_receipt(disk_, window, {}, answer);
      bytes += count_window(window, answer);
      blocks += answer.held.back().blocks.size();
    }
    std::ranges::copy(segment_store_.expired().windows().spans(), std::back_inserter(answer.uncounted));
    return std::move(answer);
  };
}

std::uint64_t ReceiptService::count_window(Window window, archive::Receipts& answer) {
  const archive::WindowListing listing = segment_store_.list(window);
  archive::CountedWindow& held = answer.held.emplace_back(window);
  bool is_whole = !listing.damaged;
  std::uint64_t bytes = 0;
  for (const archive::BlockInfo& info : listing.blocks) {
    const CountedBlock* known = find_counted(answer.receipts, window, info);
    if (known == nullptr) known = find_counted(counted_, window, info);
    if (known != nullptr) {
      held.blocks.push_back(*known);
      continue;
    }
    const archive::EncodedBlock block = segment_store_.read({window, info.stream});
    bytes += block.bytes.size();
    is_whole &= block.fingerprint == info.fingerprint;
    if (!block.bytes.empty())
      held.blocks.push_back(CountedBlock::of(info.stream, CountedBlock::print_of(block.fingerprint),
                                             archive::count_items(block.bytes)));
  }
  if (!is_whole) answer.uncounted.push_back({window, window + 1});
  if (bytes == 0) return 0;
  std::erase_if(counted_, [&](const archive::CountedWindow& earlier) { return earlier.window == window; });
  if (counted_.size() == counted_windows_kept) counted_.pop_front();
  counted_.push_back(held);
  return bytes;
}

}  // namespace meridian::store
