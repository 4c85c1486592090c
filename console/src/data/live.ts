import type { Session, Timeliness } from "./answers";
import { type Estimate, FeedDecoder } from "./feed";
import { gateways, Refused } from "./gateways";
import { type Picture, pictureOf, prefetchGrid } from "./grid";
import { inAPlace, NoPlace } from "./places";

const picturesPerSecond = 2;
const silenceMaxMs = 1500; // Beyond the time between pictures. A working gateway sends a skip if nothing else.
const freshnessMarginMs = 500;
const retryMs = 200;
const secondsBetweenGreetings = 3;
const clockSamplesKept = 20;

export interface LiveState {
  session?: Session;
  picture?: Picture;
  timeliness?: Timeliness;
  needsToken: boolean;
  stale: boolean;
  /** Why a gateway turned this page away, if none has answered since. */
  refusal?: string;
  /** Other tabs of this browser had all the streams of a gateway, and no other has been reached since. */
  crowdedOut?: boolean;
  /** The group's gateway that this page came from. */
  groupGateway?: Session;
  /** The gateway's time. */
  nowMs: number;
}

const sleep = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

/** Follows the live feed from whichever gateway answers, and says whether its last picture is still fresh. */
export class Live {
  state: LiveState = { needsToken: false, stale: true, nowMs: Date.now() };
  private readonly listeners = new Set<() => void>();
  private clockOffsetsMs: number[] = [];
  private intervalMs = 1000 / picturesPerSecond;
  private receivedAt = -Infinity;
  private loadingModel = false;
  private user = new AbortController();

  constructor() {
    void this.follow();
    void this.keepTime();
    setInterval(() => this.update({}), 250);
    document.addEventListener("visibilitychange", () => this.update({}));
  }

  subscribe = (listener: () => void) => {
    this.listeners.add(listener);
    return () => this.listeners.delete(listener);
  };

  /** For another user, who must see nothing that was fetched for the last. */
  startOver() {
    this.user.abort();
    this.user = new AbortController();
    this.update({ session: undefined, picture: undefined, needsToken: false });
  }

  private update(change: Partial<LiveState>) {
    const state = { ...this.state, ...change };
    // The sample that was delayed least is the largest.
    state.nowMs = Date.now() + (this.clockOffsetsMs.length > 0 ? Math.max(...this.clockOffsetsMs) : 0);
    // The stamp catches data that comes late; the steady clock catches silence, whatever the wall clocks do.
    const ageMs = Math.max(
      state.nowMs - (state.picture?.estimate.timeMs ?? 0),
      performance.now() - this.receivedAt,
    );
    state.stale = ageMs > this.intervalMs + (state.session?.deadline_ms ?? 0) + freshnessMarginMs;
    this.state = state;
    for (const listener of this.listeners) listener();
  }

  private async keepTime() {
    for (let beat = 1; ; ++beat, await sleep(1000)) {
      try {
        const asking = new AbortController();
        setTimeout(() => asking.abort(), silenceMaxMs);
        const timeliness = await gateways.get<Timeliness>("timeliness", {}, asking.signal);
        const offsetMs = Date.parse(timeliness.now) - Date.now();
        // No delay explains a greater difference, so one of the clocks has stepped.
        const valid = this.clockOffsetsMs.filter((earlierMs) => earlierMs - offsetMs <= silenceMaxMs);
        this.clockOffsetsMs = [...valid.slice(-clockSamplesKept), offsetMs];
        this.update({ timeliness, refusal: undefined });
        if (beat % secondsBetweenGreetings === 0) gateways.greet(asking.signal).catch(() => {});
      } catch (error) {
        const refusal = error instanceof Refused ? error.message : this.state.refusal;
        this.update({ timeliness: undefined, refusal });
      }
    }
  }

  private async follow() {
    for (; ; await sleep(retryMs)) {
      const user = this.user.signal;
      try {
        await this.followOneGateway(user);
      } catch (error) {
        if (user.aborted) continue;
        if (error instanceof NoPlace) {
          this.update({ crowdedOut: true });
          await sleep(1000);
        }
        if (error instanceof Refused && error.status === 401) {
          this.update({ needsToken: true, picture: undefined });
          await sleep(1000);
          // Another gateway may know a new token already.
          if (!gateways.hasToken() || user.aborted) continue;
        }
      }
      gateways.turnToNext();
    }
  }

  private async followOneGateway(user: AbortSignal) {
    const stream = new AbortController();
    user.addEventListener("abort", () => stream.abort(), { signal: stream.signal });
    let watchdog = 0;
    const expectMore = () => {
      clearTimeout(watchdog);
      watchdog = setTimeout(() => stream.abort(), this.intervalMs + silenceMaxMs);
    };
    try {
      expectMore();
      const session = await gateways.greet(stream.signal);
      if (session.only_cells) return this.update({ groupGateway: session });
      prefetchGrid(stream.signal);
      const every = Math.ceil(session.frames_per_second / picturesPerSecond);
      this.intervalMs = (1000 * every) / session.frames_per_second;
      this.update({ session, needsToken: false });
      await inAPlace(session.gateway, async () => {
        this.update({ crowdedOut: false });
        const response = await gateways.open(
          "live",
          { format: "binary", flows: true, every },
          { signal: stream.signal },
        );
        const reader = response.body!.getReader();
        const decoder = new FeedDecoder();
        for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
          expectMore();
          const newest = decoder.add(chunk.value).at(-1);
          if (newest && !this.loadingModel) this.show(newest, user).catch(() => stream.abort());
        }
      });
    } finally {
      clearTimeout(watchdog);
      stream.abort();
    }
  }

  private async show(estimate: Estimate, user: AbortSignal) {
    const receivedAt = performance.now();
    this.loadingModel = true;
    try {
      const picture = await pictureOf(estimate, new AbortController().signal);
      if (user.aborted) return;
      this.receivedAt = receivedAt;
      this.update({ picture });
    } finally {
      this.loadingModel = false;
    }
  }
}
