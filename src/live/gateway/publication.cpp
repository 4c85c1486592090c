#include "gateway/publication.hpp"

namespace meridian::gateway {
namespace {

// Subscribers of every timestamp share one base, and those of every Nth another for each N. The limit keeps
// the work from growing with subscribers who have each missed other timestamps.
constexpr std::size_t bases_max = 4;

}  // namespace

Publication::Publication(const agreement::Decision& decision, wire::EstimateRecord record,
                         CataloguePtr catalogue, site::SitePtr site, wire::Mark mark)
    : bytes_(decision.record),
      digest_(decision.digest),
      catalogue_(std::move(catalogue)),
      site_(std::move(site)),
      mark_(mark),
      record_(std::move(record)) {
  if (!is_compact()) {
    record_ = wire::decode_estimate(*bytes_, catalogue_->model());
    all_findings_.assign(record_.findings.begin(), record_.findings.end());
    return;
  }
  const wire::CompactRecord compact(*bytes_);
  head_ = compact.head;
  for (const ByteView body : compact.split()) sections_.push_back({body});
  decoded_.resize(catalogue_->layout(cell()).size());
  compact.check_fit(catalogue_->layout(cell()), catalogue_->taps(cell()));
  island_section_ = compact.island_section();
  if (version() == 1) read_findings();  // Most corrections go to nobody.
}

void Publication::read_findings() const {
  if (has_read_findings_ || !is_compact()) return;
  all_findings_ = wire::decode_findings(sections_.front().bytes, true);
  names_ = catalogue_->names(cell()).note(all_findings_, catalogue_->model(), *site_);
  has_read_findings_ = true;
}

SharedBytes Publication::share(Messages& kept, const FeedPlanPtr& plan, const auto& make) const {
  const auto found = std::ranges::find(kept, plan, &Messages::value_type::first);
  if (found != kept.end()) return found->second;
  Bytes bytes;
  Writer writer(bytes);
  make(bytes, writer, plan->cells.at(cell()));
  auto message = std::make_shared<const Bytes>(std::move(bytes));
  if (plan->is_shared) kept.emplace_back(plan, message);
  return message;
}

void Publication::decode_ahead(const std::vector<bool>& chunks, const net::Loop& loop) const {
  std::vector<std::size_t> due;
  for (std::size_t chunk = 0; chunk < std::min(chunks.size(), decoded_.size()); ++chunk) {
    if (chunks[chunk] && decoded_[chunk] == 0) due.push_back(chunk);
  }
  if (due.size() < 2 || !loop.in_parallel) return;
  record_.buses.resize(catalogue_->model().cells.buses_of(cell()).size());
  const wire::Layout& layout = catalogue_->layout(cell());
  loop.in_parallel(static_cast<int>(due.size()), [&](int task) {
    try {
      wire::decode_chunk(layout[due[task]], record_.revision, sections_[due[task] + 1].bytes, record_.buses);
      decoded_[due[task]] = 1;
    } catch (const Malformed&) {
      return;  // Whoever needs it meets that again.
    }
  });
}

void Publication::drop_numbers() const {
  for (wire::SectionView& section : sections_) section.numbers.reset();
}

void Publication::drop_forms() const {
  pieces_ = previews_ = deliveries_ = {};
  against_.clear();
  drop_numbers();
  has_dropped_forms_ = true;
  if (!is_compact()) return;
  record_.buses = {};
  std::ranges::fill(decoded_, 0);
}

wire::BusColumns Publication::take(const FeedPlan::Cell& plan, std::size_t row_count) const {
  if (is_compact() && row_count > 0) {
    record_.buses.resize(catalogue_->model().cells.buses_of(cell()).size());
    for (const std::uint32_t chunk : plan.chunks) {
      if (decoded_[chunk] == 0)
        wire::decode_chunk(catalogue_->layout(cell())[chunk], record_.revision, sections_[chunk + 1].bytes,
                           record_.buses);
      decoded_[chunk] = 1;
    }
  }
  return record_.buses.take(std::span(plan.rows).first(row_count));
}

wire::Summary Publication::summary() const {
  return {mark_,         slot(),   version(),           digest_,        record_.estimator,
          record_.model, counts(), record_.frequencies, record_.islands};
}

const std::vector<wire::NamedFinding>& Publication::named_findings() const {
  read_findings();
  for (std::size_t next = named_findings_.size(); next < all_findings_.size(); ++next)
    named_findings_.push_back(name_finding(all_findings_[next], catalogue_->model(), *site_));
  return named_findings_;
}

void Publication::for_each_section(const FeedPlan& plan, const auto& visit) const {
  const FeedPlan::Cell& own = plan.cells.at(cell());
  if (plan.findings) visit(0, wire::ListOfFindings{});
  if (own.as_chunks) {
    for (const std::uint32_t chunk : own.chunks) visit(chunk + 1, &catalogue_->layout(cell())[chunk]);
  }
  if (island_section_ < sections_.size()) visit(island_section_, wire::PlainBytes{});
  if (island_section_ + 1 >= sections_.size()) return;
  for (const std::uint32_t number : own.tap_sections)
    visit(island_section_ + 1 + number, &catalogue_->taps(cell()).sections[number]);
}

// The fields of wire::Piece, written one by one so that the record's parts are copied only once.
void Publication::write_piece(const FeedPlan& plan, const auto& body_of, Bytes& out) const {
  constexpr std::size_t plain_row_bytes = 15, other_bytes = 128;
  std::vector<ByteView> parts{head_};
  for_each_section(plan, [&](std::size_t section, const wire::SectionForm& form) {
    parts.push_back(body_of(section, form));
  });
  std::uint32_t size = 0;
  for (const ByteView part : parts) size += part.size();
  const FeedPlan::Cell& own = plan.cells.at(cell());
  const wire::BusColumns plain = take(own, own.as_chunks ? 0 : own.rows.size());
  out.reserve(size + plain_row_bytes * plain.size() + other_bytes);
  Writer writer(out);
  writer(mark_, digest_, size);
  for (const ByteView part : parts) writer.raw(part);
  writer(plain, plain.loose_bound_pu);
}

SharedBytes Publication::piece_for(const FeedPlanPtr& plan, bool as_preview) const {
  return share(
      as_preview ? previews_ : pieces_, plan, [&](Bytes& bytes, Writer& writer, const FeedPlan::Cell&) {
        writer(as_preview ? wire::Preview::kind : wire::Piece::kind);
        write_piece(*plan, [&](std::size_t section, const auto&) { return sections_[section].bytes; }, bytes);
      });
}

SharedBytes Publication::piece_against(const Publication& base, const FeedPlanPtr& plan,
                                       bool as_preview) const {
  auto against = std::ranges::find(against_, base.digest(), &Against::base);
  if (against == against_.end()) {
    if (against_.size() == bases_max) return nullptr;
    against = against_.insert(against, {base.digest(), std::vector<Bytes>(sections_.size())});
  }
  const auto code_of = [&](std::size_t section, const wire::SectionForm& form) -> ByteView {
    Bytes& code = against->codes[section];
    wire::SectionView none;
    if (code.empty())
      code = wire::code_against(form, section < base.sections_.size() ? base.sections_[section] : none,
                                sections_[section]);
    return code;
  };
  return share(as_preview ? against->previews : against->pieces, plan,
               [&](Bytes& bytes, Writer& writer, const FeedPlan::Cell&) {
                 writer(wire::PieceAgainst::kind);
                 write_piece(*plan, code_of, bytes);
                 writer(as_preview, base.digest());
                 if (base.has_dropped_forms_) base.drop_numbers();
               });
}

SharedBytes Publication::delivery_for(const FeedPlanPtr& plan) const {
  return share(deliveries_, plan, [&](Bytes&, Writer& writer, const FeedPlan::Cell& own) {
    writer(wire::Delivery::kind, summary());
    if (plan->findings && encoded_findings_.empty()) Writer{encoded_findings_}(named_findings());
    plan->findings ? writer.raw(encoded_findings_) : writer(std::vector<wire::NamedFinding>{});
    writer(take(own, own.numbers->size()));
  });
}

client::Estimate Publication::estimate_for(const FeedPlan& plan) const {
  const FeedPlan::Cell& own = plan.cells.at(cell());
  return {wire::Delivery{summary(), plan.findings ? named_findings() : std::vector<wire::NamedFinding>{},
                         take(own, own.numbers->size())},
          {},
          own.numbers,
          own.positions};
}

}  // namespace meridian::gateway
