import type { LiveState } from "../data/live";
import { amount, clockTime, whole } from "../data/words";

/** While the archive is on show, nothing may say "live". */
export function Banner({ live, archive }: { live: LiveState; archive: boolean }) {
  const { picture, timeliness, session, stale, nowMs } = live;
  const skipping = timeliness !== undefined && timeliness.skips > 0;
  return (
    <div className="banner">
      <div id="freshness" role="status" className={archive ? "past" : stale ? "alarm" : "good"}>
        {archive ? "ARCHIVE" : !picture ? "NO DATA" : stale ? "STALE" : "LIVE"}
      </div>
      <div>
        <small>State age, last minute</small>
        {timeliness?.age_median_ms === undefined || stale
          ? "unknown"
          : `${amount(timeliness.age_median_ms, 0, " ms")}, worst ${amount(timeliness.age_worst_ms, 0)}`}
      </div>
      <div id="skips" className={skipping ? "warning" : ""} title={timeliness?.last_skip?.reason}>
        <small>Skipped, last minute</small>
        {timeliness
          ? `${whole(timeliness.skips)} of ${whole(timeliness.skips + timeliness.estimates)}`
          : "unknown"}
      </div>
      <div id="gateway">
        <small>
          {session?.trial ? "Trial site" : `${session?.user ?? ""} (${session?.role ?? "unknown"})`}
        </small>
        {timeliness && session ? session.gateway : "no gateway"}
      </div>
      <div>
        <small>UTC</small>
        {clockTime(nowMs)}
      </div>
    </div>
  );
}

export function StaleNotice({ live: { picture, timeliness, nowMs } }: { live: LiveState }) {
  const timeMs = picture?.estimate.timeMs;
  const skip = timeliness?.last_skip;
  const stillSkipping = skip !== undefined && nowMs - Date.parse(skip.time) < 3000;
  return (
    <div className="stale-notice" role="alert">
      <strong>
        {timeMs ? `No new state for ${amount((nowMs - timeMs) / 1000, 0, " s")}` : "Waiting for a state"}
      </strong>
      {timeMs && <p>What you see is from {clockTime(timeMs)} UTC. Don't act on it.</p>}
      <p>{!timeliness ? "No gateway answers." : stillSkipping && `${skip.by} skips: ${skip.reason}.`}</p>
    </div>
  );
}
