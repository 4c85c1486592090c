#include "logbook/terms.hpp"

namespace meridian::logbook {
namespace {

constexpr std::size_t rank_bytes = 40;

// No reader's span touches it, and no full book drops it.
Entry entry_for_keepers(Topic topic, Term term, std::uint64_t number, std::string_view content) {
  return {.topic = topic, .from = Instant::max(), .body = rank_of(term, number).append(content)};
}

}  // namespace

std::string rank_of(Term term, std::uint64_t number) {
  return fmt::format("{:08x}{:08x}{:08x}{:016x}", term.round, term.gateway, term.salt, number);
}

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
  if (!proposal.head.empty())
    book.merge(entry_for_keepers(Topic::head, proposal.term, proposal.number, proposal.head));
}

std::string stored_head(const Book& book) {
  const Entry* entry = book.find({Topic::head, ""});
  return entry != nullptr ? entry->body : "";
}

}  // namespace meridian::logbook
