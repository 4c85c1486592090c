import type { Incident } from "../data/answers";
import { Status } from "../data/feed";
import { gateways } from "../data/gateways";
import type { LiveState } from "../data/live";
import { amount, clockTime, whole } from "../data/words";
import type { Asked } from "./Events";
import { GridCondition } from "./GridCondition";

const usableShareGood = 0.9;

/** Fresh estimates are good news only if they say something of the buses that the stations cover. */
function condition({ picture, stale }: LiveState): [look: string, words: string] {
  if (!picture) return ["alarm", "NO DATA"];
  if (stale) return ["alarm", "STALE"];
  const { counts, cells } = picture.estimate;
  const lost = cells.filter(({ version }) => version === 0).length;
  const usable = counts[Status.anchored] + counts[Status.checked] + counts[Status.unchecked];
  if (lost > 0) return ["alarm", lost === 1 ? "CELL LOST" : `${lost} CELLS LOST`];
  if (usable + counts[Status.contested] === 0) return ["alarm", "ALL DARK"];
  const share = usable / (picture.grid.tables.covered_buses ?? picture.grid.buses.number.length);
  if (share >= usableShareGood) return ["good", "LIVE"];
  return [usable === 0 ? "alarm" : "caution", `LIVE, ${Math.floor(100 * share)}% USABLE`];
}

/** While the archive is on show, nothing may say "live". */
export function Banner(props: {
  live: LiveState;
  events: Asked;
  incidents?: Incident[];
  archive: boolean;
  signIn: () => void;
}) {
  const { live, events, incidents, archive, signIn } = props;
  const { timeliness, session, stale, nowMs } = live;
  const [look, words] = archive ? ["past", "ARCHIVE"] : condition(live);
  const skipping = timeliness !== undefined && timeliness.skips > 0;
  return (
    <div className="banner">
      <GridCondition
        board={events.answer}
        gridIsSeen={condition(live)[0] === "good"}
        nowMs={nowMs}
        estimateAgeMs={session ? session.deadline_ms + 1000 / session.frames_per_second : 0}
        incidents={incidents}
      />
      <div id="freshness" role="status" className={look}>
        {words}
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
          {session?.trial ? "Trial site" : session?.user} ({session?.role ?? "unknown"}){" "}
          {gateways.hasToken() ? (
            <button className="link" onClick={() => gateways.signOut()}>
              Sign out
            </button>
          ) : (
            session?.trial && (
              <button className="link" onClick={signIn}>
                Sign in
              </button>
            )
          )}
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

export function StaleNotice({ live }: { live: LiveState }) {
  const { picture, timeliness, nowMs, crowdedOut, refusal, groupGateway, session } = live;
  const silence = refusal ? `Refused: ${refusal}.` : "No gateway answers.";
  const timeMs = picture?.estimate.timeMs;
  const skip = timeliness?.last_skip;
  const stillSkipping = skip !== undefined && nowMs - Date.parse(skip.time) < 3000;
  return (
    <div className="stale-notice" role="alert">
      <strong>
        {timeMs ? `No new state for ${amount((nowMs - timeMs) / 1000, 0, " s")}` : "Waiting for a state"}
      </strong>
      {timeMs && <p>What you see is from {clockTime(timeMs)} UTC. Don't act on it.</p>}
      {groupGateway && (
        <p>
          {groupGateway.gateway} serves only cells {groupGateway.only_cells?.join(", ")}, so this page{" "}
          {session ? `shows the whole grid from ${session.gateway}.` : "needs a gateway of the whole grid."}
        </p>
      )}
      {crowdedOut && <p>This browser has too many tabs of the console. Close one.</p>}
      <p>{!timeliness ? silence : stillSkipping && `${skip.by} skips: ${skip.reason}.`}</p>
    </div>
  );
}
