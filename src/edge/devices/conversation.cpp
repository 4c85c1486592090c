#include "devices/conversation.hpp"

#include <utility>

namespace meridian::devices {
namespace {

constexpr Duration answer_patience = 1s;
constexpr Duration refresh_interval = 5s;  // Some devices change without announcing it.
// Then a routine request is worth a pause, while its answer can still confirm the frames since the last.
constexpr Duration unconfirmed_max = 60s;
// Unanswered requests. Until then the device is more likely busy, and a longer pause would only cost frames.
constexpr std::size_t short_pauses_max = 10;

}  // namespace

void Conversation::start(Duration now) {
  reader_ = {};
  commands_.on_new_connection();
  unanswered_ = 0;
  is_configured_ = false;
  if (can_ask_) lesser_.reset();
  ask(now, true, {});
  ask_for_better(now, kinds_.to_try(0));
}

void Conversation::recall(c37118::FrameType kind, bool goes_on) {
  kind_ = kind;
  is_configured_ = goes_on;
}

void Conversation::on_data(Duration now) {
  data_since_ask_ = true;
  commands_.on_data(now);
}

Conversation::Heard Conversation::on_configuration(Duration now, const c37118::Header& header, ByteView frame,
                                                   const std::optional<c37118::Configuration>& in_use,
                                                   bool holds_frames) {
  const std::size_t rank = kinds_.rank_of(header.type);
  const bool is_lesser = rank > (kind_ ? kinds_.rank_of(*kind_) : 0);
  if (is_lesser && is_configured_ && can_ask_) return {};
  std::optional<c37118::Configuration> configuration = reader_.read(frame);
  if (!configuration) return {};
  kinds_.on_answer(header.type);
  commands_.on_answer(now);
  if (is_lesser && is_configured_) {
    const auto verdict = lesser_kinds_.take(now, *configuration, in_use.value(), settled_at_);
    if (verdict != LesserKinds::Verdict::takes_over)
      return {.is_news = verdict == LesserKinds::Verdict::news};
  } else if (is_lesser && (can_ask_ || holds_frames)) {
    // One that can't be asked may send several kinds in a row, and the held frames get only one chance. One
    // that can may have been out of reach while the better kinds were asked for.
    if (!lesser_) {
      lesser_at_ = asked_at_ = now;
      commands_.start(now);
      ask_for_better(now, header.type);
    }
    if (!lesser_ || rank <= kinds_.rank_of(lesser_->type)) lesser_ = std::move(configuration);
    return {};
  }
  return {settle_on(now, std::move(*configuration))};
}

std::optional<c37118::Configuration> Conversation::take_overdue(Duration now) {
  if (!lesser_ || now - lesser_at_ < answer_patience) return std::nullopt;
  return settle_on(now, std::move(*lesser_));
}

c37118::Configuration Conversation::settle_on(Duration now, c37118::Configuration configuration) {
  if (!std::exchange(is_configured_, true) && !lesser_) commands_.start(now);
  kind_ = configuration.type;
  settled_at_ = now;
  lesser_kinds_.on_kind_in_use();
  lesser_.reset();
  unanswered_ = 0;
  return configuration;
}

void Conversation::ask_if_due(Duration now, bool is_needed, Duration period) {
  if (now - asked_at_ >= (is_needed ? answer_patience : refresh_interval)) ask(now, is_needed, period);
  // No lost request or answer may settle the kind for good.
  if (is_configured_ && now - asked_for_better_at_ >= refresh_interval) ask_for_better(now, kind_.value());
}

void Conversation::ask(Duration now, bool is_needed, Duration period) {
  const c37118::FrameType kind = is_configured_ ? kind_.value() : kinds_.to_try(unanswered_);
  // Some devices describe themselves only while they are stopped. A routine request is seldom a reason to
  // risk a frame.
  if (may_pause_ && unanswered_ > 0 && data_since_ask_ &&
      (is_needed || now - settled_at_ > unconfirmed_max)) {
    if (is_needed && unanswered_ > (is_configured_ ? short_pauses_max : 1)) commands_.lengthen_pauses();
    commands_.request_in_a_pause(now, kind, period);
  } else {
    commands_.request(now, kind);
  }
  asked_at_ = now;
  data_since_ask_ = false;
  ++unanswered_;
}

void Conversation::ask_for_better(Duration now, c37118::FrameType than) {
  asked_for_better_at_ = now;
  for (const c37118::FrameType kind : kinds_.take_better(now, than)) commands_.request(now, kind);
}

}  // namespace meridian::devices
