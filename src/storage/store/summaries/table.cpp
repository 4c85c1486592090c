#include "store/summaries/table.hpp"

#include <set>

#include "store/checksum.hpp"

namespace meridian::store {
namespace {

using archive::Subject;

constexpr std::size_t bucket_bytes_wanted = 2048;

// Arrivals have the second half, so a report on all stations reads nothing else.
std::uint32_t bucket_of(Subject subject, std::uint32_t buckets) {
  return archive::IdHash{}(subject) % (buckets / 2) + (subject >= archive::first_arrivals ? buckets / 2 : 0);
}

Bytes read_part(File& file, const TablePlace& place, std::uint64_t from, std::uint64_t until) {
  if (from > until || until > place.size) throw Malformed("a table of summaries is damaged");
  Bytes bytes(until - from);
  if (file.read_at(place.offset + from, bytes) != bytes.size())
    throw Malformed("a table of summaries is cut short");
  return bytes;
}

// The contents point into `memory`.
std::vector<ByteView> read_buckets(File& file, const TablePlace& place, std::uint32_t from,
                                   std::uint32_t until, Bytes& memory) {
  std::vector<std::uint32_t> offsets(until - from + 1);
  const Bytes listed = read_part(file, place, 4ULL * from, 4ULL * (until + 1));
  std::memcpy(offsets.data(), listed.data(), listed.size());
  memory = read_part(file, place, offsets.front(), offsets.back());
  Reader all(memory);
  std::vector<ByteView> contents;
  for (std::uint32_t at = 0; at < until - from; ++at) {
    Reader bucket(all.raw(offsets[at + 1] - offsets[at]));
    const auto expected = bucket.read<std::uint64_t>();
    if (checksum(bucket.rest(), place.print + from + at) != expected)
      throw Malformed("a table of summaries fails its checksum");
    contents.push_back(bucket.rest());
  }
  return contents;
}

}  // namespace

Table encode_table(std::span<const archive::Sheet> columns) {
  Bytes rows;
  std::vector<std::pair<Subject, std::size_t>> sizes;
  for (std::size_t column = 0; column < columns.size(); ++column) {
    for (const auto& [subject, summary] : columns[column]) {
      const std::size_t before = rows.size();
      const Bytes encoded = archive::encode_summary(subject, summary);
      archive::write_varint(rows, std::uint64_t{subject} << 3 | column);
      archive::write_varint(rows, encoded.size());
      Writer(rows).raw(encoded);
      sizes.emplace_back(subject, rows.size() - before);
    }
  }
  Table table{{.buckets = 2 * static_cast<std::uint32_t>(rows.size() / bucket_bytes_wanted + 1),
               .print = checksum(rows)}};
  std::vector<Bytes> buckets(table.place.buckets);
  Reader next(rows);
  for (const auto& [subject, size] : sizes)
    Writer(buckets[bucket_of(subject, table.place.buckets)]).raw(next.raw(size));
  Writer out(table.bytes);
  table.place.size = 4 * (table.place.buckets + 1);
  out(table.place.size);
  for (const Bytes& bucket : buckets) out(table.place.size += 8 + bucket.size());
  for (std::size_t at = 0; at < buckets.size(); ++at) {
    out(checksum(buckets[at], table.place.print + at));
    out.raw(buckets[at]);
  }
  return table;
}

void TableRows::append_to(archive::Sheet& sheet, std::size_t column, SlotRate rate) const {
  for (const auto& [subject, bytes] : columns[column])
    sheet[subject].append(archive::decode_summary(subject, bytes), rate);
}

TableRows read_rows(File& file, const TablePlace& place, SubjectChoice subjects) {
  std::set<std::uint32_t> buckets;
  if (subjects && !subjects->empty()) {
    for (const Subject subject : *subjects) buckets.insert(bucket_of(subject, place.buckets));
  } else {
    for (std::uint32_t at = subjects ? place.buckets / 2 : 0; at < place.buckets; ++at) buckets.insert(at);
  }
  TableRows rows;
  rows.columns.resize(8);
  for (auto next = buckets.begin(); next != buckets.end();) {
    const std::uint32_t from = *next;
    std::uint32_t until = from;
    for (; next != buckets.end() && *next == until; ++next) ++until;
    for (const ByteView content : read_buckets(file, place, from, until, rows.memory.emplace_back())) {
      for (Reader in(content); !in.done();) {
        const std::uint64_t label = archive::read_varint(in);
        const auto subject = static_cast<Subject>(label >> 3);
        const ByteView summary = in.raw(archive::read_varint(in));
        if (!subjects || subjects->empty() || std::ranges::binary_search(*subjects, subject))
          rows.columns[label % 8].emplace_back(subject, summary);
      }
    }
  }
  return rows;
}

Bytes read_table(File& file, const TablePlace& place) {
  Bytes table = read_part(file, place, 0, 4ULL * (place.buckets + 1)), buckets;
  read_buckets(file, place, 0, place.buckets, buckets);
  Writer(table).raw(buckets);
  return table;
}

}  // namespace meridian::store
