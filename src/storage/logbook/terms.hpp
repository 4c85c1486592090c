#pragma once

// One gateway at a time watches the grid, for a numbered *term*. Its *head* says how far it has come. The
// stores keep the head as the acceptors of Paxos keep a value:
//
// - A store that has been given a term takes no head of an earlier one.
// - A gateway that three stores have given its term goes on from the latest head that they show.
// - It publishes only what is in a head that three stores have taken.
//
// So every head that is saved descends from every one that was saved before it. Term and head are entries of
// the logbook, so they are synced, passed on and caught up on like the rest. A head that comes from another
// store does no harm, even if it is of an earlier term: it counts towards nobody's three.

#include "logbook/book.hpp"

namespace meridian::logbook {

struct Term {
  std::uint32_t round = 0;
  NodeId gateway = 0;
  std::uint32_t salt = 0;  // Tells apart two lives of one gateway.
  MERIDIAN_FIELDS(round, gateway, salt)

  auto operator<=>(const Term&) const = default;
};

constexpr std::size_t head_bytes_max = 16 << 20;

// From a gateway. It gets one Standing, once the store has caught up and has synced what it took.
struct Proposal {
  static constexpr std::uint8_t kind = 0xB4;
  static constexpr std::size_t piece_bytes = 512 << 10;

  std::uint64_t number = 0;  // Rising within a term.
  Term term;                 // With none, it only asks. With no head, it claims the term.
  std::string head;
  bool has_more = false;  // The head goes on in the next message.
  Instant reached;        // The last estimate that its detectors have had.
  MERIDIAN_FIELDS(number, term, head, has_more, reached)
};

struct Standing {
  static constexpr std::uint8_t kind = 0xB5;
  std::uint64_t number = 0;  // The proposal's.
  Term term;                 // The latest that the store knows. If that is the proposal's, it was taken.
  std::string head;          // For a claim: the body of the store's entry. Of two, the greater is the later.
  MERIDIAN_FIELDS(number, term, head)
};

Term term_in(const Book& book);
void take_proposal(const Proposal& proposal, Book& book);  // Unless the book has a later term.
std::string stored_head(const Book& book);                 // As a Standing has it. Empty if there is none.
std::string_view head_in(std::string_view stored);         // As it was proposed.

// A store notes a pulse with each head that it takes, so that none waits behind a flood of events. A watcher
// whose heads go unsaved puts provisional ones itself, which have no `reached`.
Entry provisional_pulse(Instant time);
std::optional<Instant> reached_in(const Entry& pulse);

}  // namespace meridian::logbook
