#include "archive/block_codec.hpp"

#include <zstd.h>

#include <algorithm>
#include <map>

#include "archive/column_codec.hpp"
#include "base/best_instructions.hpp"
#include "c37118/frame.hpp"

namespace meridian::archive {
namespace {

constexpr std::uint8_t current_format = 1;
// Far above what admission lets a block grow to. They keep a damaged count from claiming all memory.
constexpr std::size_t items_max = 1 << 20;
constexpr std::size_t content_bytes_max = 256 << 20;

// Items of one shape line up as the rows of a table. Most blocks have one shape.
struct Shape {
  std::uint64_t tag = 0;
  std::uint32_t body_size = 0;
  std::uint8_t proof_size = 0;
  MERIDIAN_FIELDS(tag, body_size, proof_size)
  auto operator<=>(const Shape&) const = default;

  [[nodiscard]] std::size_t row_size() const { return std::size_t{body_size} + proof_size; }
};

struct Envelope {
  std::uint8_t format = current_format;
  BlockKey key;
  std::uint32_t item_count = 0;
  std::uint32_t symbol_count = 0;
  ByteView compressed_symbols;
  ByteView noise;
  ByteView verbatim;  // Signatures.
  MERIDIAN_FIELDS(format, key, item_count, symbol_count, compressed_symbols, noise, verbatim)
};

// A field of every row.
struct Field {
  std::size_t offset;
  std::size_t width;  // 1, 2 or 4 bytes, most significant first.
};

constexpr std::size_t crc_size = 2;
constexpr std::size_t key_id_size = 2;  // The start of a proof repeats; the rest is random.

// Sync and size, id, second, fraction, status; then words of four bytes, which is where floats lie; then
// the CRC, which isn't among these.
std::vector<Field> fields_of(const Shape& shape) {
  std::vector<Field> fields;
  const std::size_t end = shape.body_size >= crc_size ? shape.body_size - crc_size : shape.body_size;
  for (std::size_t offset = 0; offset < end; offset += fields.back().width) {
    const std::size_t wanted = offset == 4 || offset == 14 ? 2 : 4;
    fields.push_back({offset, std::min(wanted, std::bit_floor(end - offset))});
  }
  if (shape.proof_size >= key_id_size) fields.push_back({shape.body_size, key_id_size});
  return fields;
}

std::size_t verbatim_size(const Shape& shape) {
  return shape.proof_size >= key_id_size ? shape.proof_size - key_id_size : shape.proof_size;
}

// Makes floats sort as integers do. It is its own inverse.
std::int32_t order_as_integer(std::int32_t bits) { return bits ^ ((bits >> 31) & 0x7FFF'FFFF); }

std::int32_t load(const std::uint8_t* at, std::size_t width) {
  if (width == 1) return at[0];
  if (width == 2) return static_cast<std::int16_t>(at[0] << 8 | at[1]);
  std::uint32_t word = 0;
  std::memcpy(&word, at, sizeof word);
  return order_as_integer(static_cast<std::int32_t>(__builtin_bswap32(word)));
}

void put(std::uint8_t* at, std::size_t width, std::int32_t value) {
  if (width == 4) {
    const std::uint32_t word = __builtin_bswap32(static_cast<std::uint32_t>(order_as_integer(value)));
    std::memcpy(at, &word, sizeof word);
    return;
  }
  if (width == 2) *at++ = static_cast<std::uint8_t>(value >> 8);
  *at = static_cast<std::uint8_t>(value);
}

std::int32_t crc_of_row(const std::uint8_t* row, const Shape& shape) {
  return static_cast<std::int16_t>(c37118::checksum({row, shape.body_size - crc_size}));
}

using Rows = std::vector<const std::uint8_t*>;

// A cache line of each row is more than the fastest cache holds, so a column that is taken from the rows
// costs a miss for each value. Words are therefore moved eight at a time, by way of a strip that does fit.
class Strip {
 public:
  Strip(const Shape& shape, std::size_t row_count)
      : end_(shape.body_size < first + crc_size
                 ? first
                 : shape.body_size - crc_size - (shape.body_size - crc_size - first) % bytes),
        rows_(end_ > first ? row_count : 0) {}

  [[nodiscard]] bool covers(Field field) const { return field.offset >= first && field.offset < end_; }

  // Both must be given every field that it covers, in order.
  void gather(const Rows& rows, Field field, std::span<std::int32_t> column) {
    const std::size_t word = word_of(field);
    if (word == 0) {
      with_best_instructions([from = rows.data(), to = std::span(rows_), offset = field.offset] {
        for (std::size_t row = 0; row < to.size(); ++row) {
          Octets octets;
          std::memcpy(&octets, from[row] + offset, bytes);
          swap_bytes(octets);
          auto values = reinterpret_cast<Words>(octets);
          order_as_integers(values);
          std::memcpy(to[row].data(), &values, bytes);
        }
      });
    }
#pragma GCC unroll 4
    for (std::size_t row = 0; row < column.size(); ++row) column[row] = rows_[row][word];
  }

  void scatter(Column column, Field field, std::uint8_t* table, std::size_t stride) {
    const std::size_t word = word_of(field);
#pragma GCC unroll 4
    for (std::size_t row = 0; row < column.size(); ++row) rows_[row][word] = column[row];
    if (word + 1 < words) return;
    with_best_instructions(
        [from = std::span(rows_), to = table + field.offset + field.width - bytes, stride] {
          for (std::size_t row = 0; row < from.size(); ++row) {
            Words values;
            std::memcpy(&values, from[row].data(), bytes);
            order_as_integers(values);
            auto octets = reinterpret_cast<Octets>(values);
            swap_bytes(octets);
            std::memcpy(to + row * stride, &octets, bytes);
          }
        });
  }

 private:
  static constexpr std::size_t first = 16;  // Where the words begin.
  static constexpr std::size_t words = 8, bytes = 4 * words;
  using Words [[gnu::vector_size(bytes)]] = std::int32_t;
  using Octets [[gnu::vector_size(bytes)]] = std::uint8_t;

  static std::size_t word_of(Field field) { return (field.offset - first) / 4 % words; }
  static void order_as_integers(Words& bits) { bits ^= (bits >> 31) & 0x7FFF'FFFF; }
  static void swap_bytes(Octets& octets) {
    octets = __builtin_shufflevector(octets, octets, 3, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12, 19,
                                     18, 17, 16, 23, 22, 21, 20, 27, 26, 25, 24, 31, 30, 29, 28);
  }

  std::size_t end_;
  std::vector<std::array<std::int32_t, words>> rows_;
};

void write_frames(const Shape& shape, const Rows& rows, ColumnWriter& columns, Bytes& verbatim) {
  const auto gather = [&](Field field, std::vector<std::int32_t>& column, std::size_t count_max = items_max) {
    column.resize(std::min(rows.size(), count_max));
    const auto of_width = [&](auto width) {
      std::ranges::transform(std::span(rows).first(column.size()), column.begin(),
                             [&](const std::uint8_t* row) { return load(row + field.offset, width); });
    };
    field.width == 4 ? of_width(std::integral_constant<std::size_t, 4>{}) : of_width(field.width);
    return Column(column);
  };
  Strip strip(shape, rows.size());
  std::vector<std::int32_t> whole(rows.size());
  std::vector<std::int32_t> half;
  const auto bits_of = [&](Field field) {
    return ColumnWriter::choose(gather(field, half, ColumnWriter::sample_size)).bits_a_value();
  };
  for (const Field field : fields_of(shape)) {
    strip.covers(field) ? strip.gather(rows, field, whole) : void(gather(field, whole));
    const ColumnWriter::Choice choice = ColumnWriter::choose(whole);
    if (field.width == 4) {
      // A word may be two 16-bit integers. Only then do its lower bits follow a course of their own.
      const Field upper{field.offset, 2};
      const Field lower{field.offset + 2, 2};
      const double lower_bits = bits_of(lower);
      constexpr double random_bits = 12;
      const bool split = lower_bits < std::min(random_bits, choice.bits_a_value() - 4) &&
                         bits_of(upper) + lower_bits < choice.bits_a_value();
      columns.symbols().push_back(split ? 1 : 0);
      if (split) {
        columns.write(gather(upper, half));
        columns.write(gather(lower, half));
        continue;
      }
    }
    columns.write(whole, choice);
  }
  if (shape.body_size >= crc_size) {
    gather({shape.body_size - crc_size, crc_size}, whole);
    for (std::size_t row = 0; row < rows.size(); ++row) whole[row] ^= crc_of_row(rows[row], shape);
    columns.write(whole);
  }
  for (const std::uint8_t* row : rows) {
    verbatim.insert(verbatim.end(), row + shape.row_size() - verbatim_size(shape), row + shape.row_size());
  }
}

void read_frames(const Shape& shape, std::size_t row_count, std::uint8_t* table, ColumnReader& columns,
                 Reader& verbatim) {
  const std::size_t stride = shape.row_size();
  std::vector<std::int32_t> column(row_count);
  const auto scatter = [&](Field field) {
    // By value, or each byte that is written could have changed them.
    const auto of_width = [values = Column(column), at = table + field.offset, stride](auto width) {
      for (std::size_t row = 0; row < values.size(); ++row) put(at + row * stride, width, values[row]);
    };
    field.width == 4 ? of_width(std::integral_constant<std::size_t, 4>{}) : of_width(field.width);
  };
  Strip strip(shape, row_count);
  std::vector<std::int32_t> lower;
  for (const Field field : fields_of(shape)) {
    const bool is_split = field.width == 4 && columns.symbols().read<bool>();
    columns.read(column);
    if (is_split) {
      lower.resize(row_count);
      columns.read(lower);
      std::ranges::transform(column, lower, column.begin(), [](std::uint32_t high, std::uint32_t low) {
        return order_as_integer(static_cast<std::int32_t>(high << 16 | (low & 0xFFFF)));
      });
    }
    strip.covers(field) ? strip.scatter(column, field, table, stride) : scatter(field);
  }
  if (shape.body_size >= crc_size) {
    columns.read(column);
    for (std::size_t row = 0; row < row_count; ++row) column[row] ^= crc_of_row(table + row * stride, shape);
    scatter({shape.body_size - crc_size, crc_size});
  }
  const std::size_t size = verbatim_size(shape);
  for (std::size_t row = 1; row <= row_count; ++row)
    std::copy_n(verbatim.raw(size).data(), size, table + row * stride - size);
}

// An estimate's bytes are dealt into four planes, which suited the floats of its first format.
constexpr std::size_t planes = 4;

void write_planes(ByteView bytes, Bytes& out) {
  std::size_t next = out.size();
  out.resize(next + bytes.size());
  for (std::size_t plane = 0; plane < planes; ++plane) {
    for (std::size_t at = plane; at < bytes.size(); at += planes) out[next++] = bytes[at];
  }
}

void read_planes(std::span<std::uint8_t> bytes, Reader& in) {
  std::array<const std::uint8_t*, planes> from{};
  for (std::size_t plane = 0; plane < planes; ++plane)
    from[plane] = in.raw((bytes.size() + planes - 1 - plane) / planes).data();
  // The compiler vectorises a round of fixed size into a local array.
  std::array<std::uint8_t, 16 * planes> round{};
  std::size_t done = 0;
  for (; done + round.size() <= bytes.size(); done += round.size()) {
    for (std::size_t word = 0; word < round.size() / planes; ++word) {
#pragma GCC unroll 4
      for (std::size_t plane = 0; plane < planes; ++plane)
        round[word * planes + plane] = from[plane][done / planes + word];
    }
    std::ranges::copy(round, &bytes[done]);
  }
  for (; done < bytes.size(); ++done) bytes[done] = from[done % planes][done / planes];
}

// The first `head_size` symbols get a zstd block of their own, so that they can be read without the rest.
Bytes compress(ByteView symbols, std::size_t head_size, int level) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, level);
  ZSTD_CCtx_setPledgedSrcSize(context.get(), symbols.size());
  // Symbols are mostly noise, in which shorter matches come by chance, take time and save nothing.
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_minMatch, 7);
  Bytes out(ZSTD_compressBound(head_size) + ZSTD_compressBound(symbols.size() - head_size));
  ZSTD_outBuffer written{out.data(), out.size(), 0};
  ZSTD_inBuffer read{symbols.data(), head_size, 0};
  MERIDIAN_CHECK(ZSTD_compressStream2(context.get(), &written, &read, ZSTD_e_flush) == 0);
  read.size = symbols.size();
  MERIDIAN_CHECK(ZSTD_compressStream2(context.get(), &written, &read, ZSTD_e_end) == 0);
  out.resize(written.pos);
  return out;
}

ZSTD_DCtx* context_to_decompress(ByteView compressed, std::size_t size) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  if (size > content_bytes_max || ZSTD_getFrameContentSize(compressed.data(), compressed.size()) != size) {
    throw Malformed("a block's size is damaged");
  }
  ZSTD_DCtx_reset(context.get(), ZSTD_reset_session_only);
  return context.get();
}

Bytes decompress(ByteView compressed, std::size_t size) {
  ZSTD_DCtx* context = context_to_decompress(compressed, size);
  Bytes out(size);
  if (ZSTD_decompressDCtx(context, out.data(), size, compressed.data(), compressed.size()) != size) {
    throw Malformed("a block doesn't decompress");
  }
  return out;
}

// What the first zstd block holds, or less if it is damaged. Zstd asks for one at a time.
ByteView decompress_first(ByteView compressed, std::size_t size) {
  ZSTD_DCtx* context = context_to_decompress(compressed, size);
  thread_local Bytes out(ZSTD_BLOCKSIZE_MAX);
  ZSTD_outBuffer written{out.data(), out.size(), 0};
  for (ZSTD_inBuffer read{compressed.data(), 0, 0}; written.pos == 0;) {
    const std::size_t wanted = ZSTD_decompressStream(context, &written, &read);
    if (ZSTD_isError(wanted) != 0) return {};
    if (wanted == 0 || read.size == compressed.size()) break;
    read.size = std::min(compressed.size(), read.size + wanted);
  }
  return ByteView(out).first(written.pos);
}

struct Labels {
  explicit Labels(std::size_t count) : place(count), shape(count), via(count), delay_ms(count) {}
  std::vector<std::int32_t> place, shape, via, delay_ms;  // A delay has its item's standing above it.

  auto columns() { return std::array{&place, &shape, &via, &delay_ms}; }
};

Envelope open_envelope(ByteView bytes) {
  if (const unsigned format = kind_of(bytes); format != current_format) {
    throw Malformed("a block is in format {}, which this release doesn't know", format);
  }
  const auto envelope = decode<Envelope>(bytes);
  const BlockKey key = envelope.key;
  if (key.window < 0 || key.window >= window_end || key.stream >= stream_end ||
      envelope.item_count > items_max) {
    throw Malformed("a block's header is damaged");
  }
  return envelope;
}

SlotCounts count_in(const Envelope& envelope, ByteView symbols) {
  ColumnReader columns(symbols, envelope.noise);
  columns.symbols().read<std::vector<Shape>>();
  for (auto left = columns.symbols().read<std::uint32_t>(); left > 0; --left) {
    columns.symbols().read<wire::ConfigTag>();
    columns.symbols().read<ByteView>();
  }
  std::vector<std::int32_t> places(envelope.item_count);
  columns.read(places);
  SlotCounts counts{};
  for (const std::int32_t place : places) {
    if (place < 0 || place >= window_slots) throw Malformed("a block's labels are damaged");
    ++counts[place];
  }
  return counts;
}

}  // namespace

Bytes encode_block(const Block& block) {
  std::vector<Shape> shapes;
  std::vector<Rows> rows;
  std::map<Shape, std::int32_t> shape_numbers;
  auto known = shape_numbers.end();
  Labels labels(block.size());
  for (std::size_t index = 0; index < block.size(); ++index) {
    const Item item = block[index];
    const Shape shape{item.tag, static_cast<std::uint32_t>(item.body.size()),
                      static_cast<std::uint8_t>(item.proof.size())};
    if (index == 0 || known->first != shape) known = shape_numbers.try_emplace(shape, shapes.size()).first;
    if (shape_numbers.size() > shapes.size()) {
      shapes.push_back(shape);
      rows.emplace_back();
    }
    rows[known->second].push_back(item.body.data());  // A block keeps each proof straight after its body.
    labels.place[index] = static_cast<std::int32_t>(item.slot % window_slots);
    labels.shape[index] = known->second;
    labels.via[index] = item.via;
    labels.delay_ms[index] = item.delay_ms | static_cast<int>(item.standing) << 16;
  }

  ColumnWriter columns;
  Writer symbols(columns.symbols());
  symbols(shapes, static_cast<std::uint32_t>(block.configurations().size()));
  for (const Configuration& configuration : block.configurations())
    symbols(configuration.tag, ByteView(*configuration.bytes));
  for (const auto* column : labels.columns()) columns.write(*column);
  const std::size_t head_size = columns.symbols().size();

  const bool estimates = holds_estimates(block.key().stream);
  Bytes verbatim;
  for (std::size_t number = 0; number < shapes.size(); ++number) {
    if (estimates) {
      for (const std::uint8_t* row : rows[number])
        write_planes({row, shapes[number].row_size()}, columns.symbols());
    } else {
      write_frames(shapes[number], rows[number], columns, verbatim);
    }
  }
  // Estimates come compressed. A level below 0 only skims them for long repeats.
  const Bytes compressed = compress(columns.symbols(), head_size, estimates ? -50 : 1);
  const Bytes noise = columns.finish_noise();
  return encode(Envelope{current_format, block.key(), static_cast<std::uint32_t>(block.size()),
                         static_cast<std::uint32_t>(columns.symbols().size()), compressed, noise, verbatim});
}

std::optional<std::size_t> measure_block(ByteView bytes, Window window) {
  try {
    Reader reader(bytes);
    const auto envelope = reader.read<Envelope>();
    if (envelope.format != current_format || envelope.key.window != window) return std::nullopt;
    return bytes.size() - reader.rest().size();
  } catch (const Malformed&) {
    return std::nullopt;
  }
}

SlotCounts count_items(ByteView bytes) {
  const Envelope envelope = open_envelope(bytes);
  try {
    return count_in(envelope, decompress_first(envelope.compressed_symbols, envelope.symbol_count));
  } catch (const Malformed&) {
    // Labels can outgrow a zstd block.
    return count_in(envelope, decompress(envelope.compressed_symbols, envelope.symbol_count));
  }
}

Block decode_block(ByteView bytes) {
  const Envelope envelope = open_envelope(bytes);
  const BlockKey key = envelope.key;
  const Bytes symbol_bytes = decompress(envelope.compressed_symbols, envelope.symbol_count);
  ColumnReader columns(symbol_bytes, envelope.noise);
  Reader& symbols = columns.symbols();

  Block block(key);
  const auto shapes = symbols.read<std::vector<Shape>>();
  for (auto left = symbols.read<std::uint32_t>(); left > 0; --left) {
    const auto tag = symbols.read<wire::ConfigTag>();
    block.add_configuration({tag, std::make_shared<const Bytes>(symbols.read<Bytes>())});
  }
  Labels labels(envelope.item_count);
  for (auto* column : labels.columns()) columns.read(*column);

  std::vector<std::size_t> row_counts(shapes.size());
  std::size_t content_bytes = 0;
  for (std::size_t index = 0; index < envelope.item_count; ++index) {
    const auto number = static_cast<std::size_t>(labels.shape[index]);
    if (number >= shapes.size() || labels.place[index] < 0 || labels.place[index] >= window_slots) {
      throw Malformed("a block's labels are damaged");
    }
    ++row_counts[number];
    content_bytes += shapes[number].row_size();
  }
  if (content_bytes > content_bytes_max || std::ranges::count(row_counts, 0) > 0) {
    throw Malformed("a block's shapes are damaged");
  }

  Bytes tables(content_bytes);
  std::vector<std::uint8_t*> next_row;
  std::uint8_t* table = tables.data();
  Reader verbatim(envelope.verbatim);
  for (std::size_t number = 0; number < shapes.size(); ++number) {
    const std::size_t stride = shapes[number].row_size();
    if (holds_estimates(key.stream)) {
      for (std::size_t row = 0; row < row_counts[number]; ++row)
        read_planes({table + row * stride, stride}, symbols);
    } else {
      read_frames(shapes[number], row_counts[number], table, columns, verbatim);
    }
    next_row.push_back(table);
    table += row_counts[number] * stride;
  }

  block.reserve(envelope.item_count, content_bytes);
  for (std::size_t index = 0; index < envelope.item_count; ++index) {
    const Shape& shape = shapes[labels.shape[index]];
    std::uint8_t*& row = next_row[labels.shape[index]];
    block.insert({first_slot_of(key.window) + labels.place[index],
                  shape.tag,
                  {row, shape.body_size},
                  {row + shape.body_size, shape.proof_size},
                  static_cast<NodeId>(labels.via[index]),
                  static_cast<std::uint16_t>(labels.delay_ms[index]),
                  static_cast<wire::Standing>(labels.delay_ms[index] >> 16)});
    row += shape.row_size();
  }
  return block;
}

}  // namespace meridian::archive
