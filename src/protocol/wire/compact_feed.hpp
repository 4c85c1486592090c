#pragma once

// Protocols 2 and 3, between a gateway and a subscriber that has taken up its Offer. Estimates come cell by
// cell, in the bytes that the replica made. The welcome, the time, the list of gateways, refusals, missed
// corrections and Unsubscribe are as in protocol 1, and so is the delivery of an estimate of format 1.
// These messages name a model by its `older_hash`. docs/reference/binary-feed.md is the reference.

#include "wire/subscription.hpp"

namespace meridian::wire {

// From the gateway, after its first list of gateways and before its first time.
struct Offer {
  static constexpr std::uint8_t kind = 0x8B;
  static constexpr std::uint32_t with_terms = 3;
  std::uint32_t protocol = 2;  // The highest that it speaks.
  MERIDIAN_FIELDS(protocol)
};

// Takes up the offer. The link then stands by, and hears of Progress, until a Start.
struct Want {
  static constexpr std::uint8_t kind = 0x8C;
  Filter filter;
  std::vector<CellId> cells;  // If any: only these, and only their buses.
  bool resuming = false;      // Then a bus that the model has lost is no reason to refuse.
  MERIDIAN_FIELDS(filter, cells, resuming)
};

// The same, from a subscriber that also takes a Preview and a Confirmation in place of a Piece.
struct WantPreviews : Want {
  static constexpr std::uint8_t kind = 0x95;
};

// Protocol 3 is protocol 2 with this in place of a Want, and the messages that it speaks of.
struct WantOnTerms {
  static constexpr std::uint8_t kind = 0x9F;
  // A quiet standby hears of Progress this often, and of every slot only after an Attend.
  static constexpr Duration quiet_interval = 125ms;
  static constexpr CellId all_cells = 0, no_cell = 0xFFFF;  // In place of a stripe.

  struct Terms {
    bool previews = false;
    bool quiet = false;
    // Of the cells that are wanted, the link carries only those in this cell's group.
    CellId stripe = all_cells;
    bool differences = false;  // It takes a PieceAgainst too.
    MERIDIAN_FIELDS(previews, quiet, stripe, differences)
  };

  Want want;
  Terms terms;
  MERIDIAN_FIELDS(want, terms)
};

// To a quiet standby: say what you have now, and then each slot before this one.
struct Attend {
  static constexpr std::uint8_t kind = 0xF0;
  Slot until_slot = 0;
  MERIDIAN_FIELDS(until_slot)
};

// From a subscriber: another stripe's gateway sheds timestamps, and this link may share that one's way.
struct Crowded {
  static constexpr std::uint8_t kind = 0xF3;
  static constexpr Duration interval = 1s;  // For as long as that lasts.
  MERIDIAN_FIELDS()
};

struct Start {
  static constexpr std::uint8_t kind = 0x8D;
  // In place of a version, for a timestamp at which another cell had the buses.
  static constexpr std::uint32_t none_wanted = 0xFFFF'FFFF;

  // As in Resume, for one cell.
  struct Place {
    CellId cell = 1;
    Slot from_slot = 0;
    std::vector<std::uint32_t> versions;
    MERIDIAN_FIELDS(cell, from_slot, versions)
  };

  Slot from_slot = 0;  // For cells that have no place. 0: the next one published.
  std::vector<Place> places;
  MERIDIAN_FIELDS(from_slot, places)
};

// What a subscriber's pieces of one cell hold. Their rows are the cell's own buses that were asked for, and
// then, if all were, the far ends of its tie lines.
struct CellPlan {
  struct Chunk {
    std::uint32_t section = 0;
    ChunkLayout layout;  // With the piece's rows.
    MERIDIAN_FIELDS(section, layout)
  };

  CellId cell = 1;
  std::vector<std::int32_t> numbers;
  std::vector<std::int32_t> positions;  // Of each row's bus in the model.
  std::uint32_t own_count = 0;
  std::vector<Chunk> chunks;  // None: the rows come as plain columns.
  MERIDIAN_FIELDS(cell, numbers, positions, own_count, chunks)
};

// Comes before the first piece of its model. A subscriber keeps the last few.
struct Plan {
  static constexpr std::uint8_t kind = 0x8E;
  static constexpr std::size_t kept = 4;
  Digest model{};
  CellId cell_count = 1;  // The model's.
  std::vector<CellPlan> cells;
  MERIDIAN_FIELDS(model, cell_count, cells)
};

// On the link of a stripe, whose plans have only its own cells, and perhaps none: all the cells that are
// wanted under this model. It comes just before the plan, and again when the model is about to take effect.
struct WantedCells {
  static constexpr std::uint8_t kind = 0xF1;

  struct Entry {
    CellId cell = 1;
    CellId stripe = 1;  // The lowest cell of its group.
    MERIDIAN_FIELDS(cell, stripe)
  };

  Digest model{};
  std::vector<Entry> entries;  // By cell.
  MERIDIAN_FIELDS(model, entries)
};

// Follows a plan, for each cell that has tap changers between its pieces' rows.
struct TapPlan {
  static constexpr std::uint8_t kind = 0x9B;

  struct Section {
    std::uint32_t number = 0;  // Among the record's sections of taps.
    TapLayout layout;          // With the rows of `transformers`.
    MERIDIAN_FIELDS(number, layout)
  };

  Digest model{};
  CellId cell = 1;
  std::vector<Transformer> transformers;
  std::vector<Section> sections;
  MERIDIAN_FIELDS(model, cell, transformers, sections)
};

// Follows a TapPlan that has transformers whose impedance changes with their steps.
struct TapSteps {
  static constexpr std::uint8_t kind = 0x9E;

  struct Entry {
    std::uint32_t row = 0;  // Among that plan's transformers.
    grid::TapChangerSteps changers;
    MERIDIAN_FIELDS(row, changers)
  };

  Digest model{};
  CellId cell = 1;
  std::vector<Entry> entries;
  MERIDIAN_FIELDS(model, cell, entries)
};

// Adds to a plan the names of what findings speak of, before the first piece that does.
struct Names {
  static constexpr std::uint8_t kind = 0x8F;

  struct Entry {
    estimation::Subject subject{};
    std::int32_t index = 0;
    StationId station = 0;
    std::string name;
    MERIDIAN_FIELDS(subject, index, station, name)
  };

  static constexpr std::uint64_t key_of(estimation::Subject subject, std::int32_t index) {
    return std::uint64_t{static_cast<std::uint8_t>(subject)} << 32 | static_cast<std::uint32_t>(index);
  }

  Digest model{};
  std::vector<Entry> entries;
  MERIDIAN_FIELDS(model, entries)
};

// One cell's estimate.
struct Piece {
  static constexpr std::uint8_t kind = 0x91;
  Mark mark = Mark::first;
  Digest digest{};
  // The compact record's head, its findings if they were asked for, and the plan's chunks. In format 3, then
  // its islands and the plan's sections of taps.
  ByteView record;
  BusColumns plain;
  MERIDIAN_FIELDS(mark, digest, record, plain, plain.loose_bound_pu)
};

// A first version that has only been proposed. It travels and is decoded while the votes are cast, and must
// not be used unless a Confirmation follows.
struct Preview : Piece {
  static constexpr std::uint8_t kind = 0x96;
  // One that will still be confirmed is within this many slots of its cell's newest.
  static constexpr Slot slots_max = 4;
};

// A Piece or a Preview whose sections are coded against those of an earlier one, its base, as in
// wire/differences.hpp. The base is of the same cell, and has come on this link since their model's plan.
struct PieceAgainst {
  static constexpr std::uint8_t kind = 0xF2;
  // It is the last piece or preview whose mark was `first`; or if this one has another mark, one of so many.
  static constexpr std::size_t bases_kept = 16;
  Piece piece;  // Its record is the head, and then a code for each section.
  bool is_preview = false;
  Digest base{};
  MERIDIAN_FIELDS(piece, is_preview, base)
};

// The link's last preview of this cell and slot was decided, and is its first record.
struct Confirmation {
  static constexpr std::uint8_t kind = 0x97;
  CellId cell = 1;
  Slot slot = 0;
  Digest digest{};
  MERIDIAN_FIELDS(cell, slot, digest)
};

struct CellSkip {
  static constexpr std::uint8_t kind = 0x92;
  CellId cell = 1;
  Skip skip;
  MERIDIAN_FIELDS(cell, skip)
};

// Comes just before a MissedCorrections, and says which they are. A subscriber that has another gateway can
// so leave out what it got there, or has been told of already.
struct MissedVersions {
  static constexpr std::uint8_t kind = 0x98;

  struct Entry {
    Slot slot = 0;
    std::uint32_t version = 0;
    MERIDIAN_FIELDS(slot, version)
  };

  CellId cell = 1;
  std::vector<Entry> entries;
  MERIDIAN_FIELDS(cell, entries)
};

// Comes just before a Progress that has estimates of some cells only: these are the others.
struct SkippedCells {
  static constexpr std::uint8_t kind = 0x99;
  std::vector<CellId> cells;
  MERIDIAN_FIELDS(cells)
};

// A cell's estimate or skip of this slot concerns none of the buses that are wanted, under this model. No
// piece may tell of the model in time, if a cell is lost.
struct ModelUsed {
  static constexpr std::uint8_t kind = 0x9A;
  Slot slot = 0;
  Digest model{};
  MERIDIAN_FIELDS(slot, model)
};

// From a group's gateway: the subscription needs these cells, now or within seconds, and it lacks some. A
// Refusal follows for clients that don't know this message, and then nothing.
struct Elsewhere {
  static constexpr std::uint8_t kind = 0x9D;
  std::vector<CellId> cells;
  MERIDIAN_FIELDS(cells)
};

// To a standby: the gateway has a first record of this slot for each cell that it wants.
struct Progress {
  static constexpr std::uint8_t kind = 0x93;
  Slot slot = 0;
  std::uint16_t estimates = 0;  // How many of them are not skips.
  MERIDIAN_FIELDS(slot, estimates)
};

// The gateway has an estimate for this slot, which waits for an earlier one. So it is working, though silent.
struct Holding {
  static constexpr std::uint8_t kind = 0x94;
  Slot slot = 0;
  MERIDIAN_FIELDS(slot)
};

}  // namespace meridian::wire
