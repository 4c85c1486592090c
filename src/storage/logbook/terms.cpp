#include "logbook/terms.hpp"

namespace meridian::logbook {
namespace {

constexpr std::size_t rank_bytes = 40;

// Text that sorts as the term and number do.
std::string rank_of(Term term, std::uint64_t number) {
  return fmt::format("{:08x}{:08x}{:08x}{:016x}", term.round, term.gateway, term.salt, number);
}

// No reader's span touches it, and no full book drops it.
Entry entry_for_keepers(Topic topic, Term term, std::uint64_t number, std::string_view content) {
  return {.topic = topic, .from = Instant::max(), .body = rank_of(term, number).append(content)};
}

constexpr Instant for_followers = Instant::max() - 1us;  // Only a span with no end touches it.

}  // namespace

std::string_view head_in(std::string_view stored) {
  return stored.substr(std::min(stored.size(), rank_bytes));
}

Term term_in(const Book& book) {
  const Entry* entry = book.find({Topic::term, ""});
  return entry != nullptr ? decode<Term>(as_bytes(head_in(entry->body))) : Term{};
}

void take_proposal(const Proposal& proposal, Book& book) {
  if (proposal.term == Term{} || proposal.term < term_in(book)) return;
  book.merge(entry_for_keepers(Topic::term, proposal.term, 0, as_text(encode(proposal.term))));
  if (proposal.head.empty()) return;
  book.merge(entry_for_keepers(Topic::head, proposal.term, proposal.number, proposal.head));
  Entry pulse =
      entry_for_keepers(Topic::pulse, proposal.term, proposal.number, as_text(encode(proposal.reached)));
  pulse.from = for_followers;
  book.merge(pulse);
}

Entry provisional_pulse(Instant time) {
  return {.topic = Topic::pulse, .name = "provisional", .from = for_followers, .updated = time};
}

std::optional<Instant> reached_in(const Entry& pulse) {
  return pulse.body.empty() ? std::nullopt : std::optional(decode<Instant>(as_bytes(head_in(pulse.body))));
}

std::string stored_head(const Book& book) {
  const Entry* entry = book.find({Topic::head, ""});
  return entry != nullptr ? entry->body : "";
}

}  // namespace meridian::logbook
