import { useMemo, useRef, useState, useSyncExternalStore } from "react";
import { createRoot } from "react-dom/client";
import { amendAddress, goTo, useAddress, type View, views } from "./data/address";
import type { EventBoard, Incident, ModelTables, Topology } from "./data/answers";
import { gateways } from "./data/gateways";
import { Grid, type Subject } from "./data/grid";
import { Live, type LiveState } from "./data/live";
import { useAnswer } from "./data/useAnswer";
import { forgetKept } from "./data/useKept";
import { isoTime } from "./data/words";
import type { Attention } from "./map/GridMap";
import { Banner, StaleNotice } from "./panels/Banner";
import { Choice, Navigation } from "./panels/common";
import { boardRefreshMs } from "./panels/GridCondition";
import { IncidentAlert } from "./panels/Incidents";
import { Search } from "./panels/Search";
import { signalsOf } from "./plots/traces";
import { BareGridView } from "./views/BareGridView";
import { HealthView } from "./views/HealthView";
import { correctionsWithinMs, HistoryView } from "./views/HistoryView";
import { LiveView } from "./views/LiveView";
import { PlotsView, signalsMax } from "./views/PlotsView";
import { SignIn } from "./views/SignIn";
import { StaleFeedAlert, SwitchesView, topologyRefreshMs } from "./views/SwitchesView";
import "./style.css";

function Page({ feed }: { feed: Live }) {
  const live = useSyncExternalStore(feed.subscribe, () => feed.state);
  const [signingIn, setSigningIn] = useState(false);
  if (live.needsToken) return <SignIn />;
  if (signingIn) return <SignIn cancel={() => setSigningIn(false)} />;
  return <Console {...{ feed, live }} signIn={() => setSigningIn(true)} />;
}

function Console({ feed, live, signIn }: { feed: Live; live: LiveState; signIn: () => void }) {
  const { view, fields } = useAddress();
  const moment = fields.get("history") ?? "";
  // The views need the model even while there are no estimates.
  const lacksGrid =
    !live.picture &&
    live.session !== undefined &&
    (view === "plots" || Boolean(live.timeliness?.skips) || live.timeliness?.estimates === 0);
  const { answer: bareGrid } = useAnswer(String(lacksGrid), async (signal) =>
    lacksGrid ? new Grid(await gateways.get<ModelTables>("model", {}, signal)) : undefined,
  );
  const grid = live.picture?.grid ?? bareGrid;
  const lastPlots = useRef("#plots");
  if (view === "plots") lastPlots.current = location.hash;
  const [attention, setAttention] = useState<Attention>({ subjects: [], closeUp: false });
  const incidents = useAnswer("", (signal) => gateways.get<Incident[]>("incidents", {}, signal), 1000);
  const events = useAnswer("", (signal) => gateways.get<EventBoard>("events", {}, signal), boardRefreshMs);
  const topology = useAnswer(
    "",
    (signal) => gateways.get<Topology>("topology", {}, signal),
    view === "switches" ? topologyRefreshMs : 3 * topologyRefreshMs,
  );
  const plot = (subjects: Subject[], span = {}) => {
    const shown = new URLSearchParams(lastPlots.current).getAll("signal");
    const added = grid ? subjects.flatMap((subject) => signalsOf(grid, subject)) : [];
    amendAddress(
      { signal: [...new Set([...shown, ...added])].slice(-signalsMax), ...span },
      lastPlots.current,
    );
  };
  const navigation = useMemo(
    () => ({
      attend(next: Attention) {
        if (view === "plots" && next.subjects.length === 1) return plot(next.subjects);
        setAttention(next);
        if (view !== "live" && view !== "history") goTo("live");
      },
      plot(subject: Subject, fromMs: number, toMs: number) {
        plot([subject], { from: [isoTime(fromMs)], to: [isoTime(Math.min(toMs, feed.state.nowMs))] });
      },
      goBack: (timeMs: number) => goTo("history", isoTime(timeMs)),
    }),
    [view, grid],
  );

  const { picture, session } = live;
  const stale = live.stale && view === "live";
  const choose = (next: View) =>
    next === "history"
      ? navigation.goBack(1000 * Math.floor((live.nowMs - correctionsWithinMs) / 1000))
      : next === "plots"
        ? amendAddress({}, lastPlots.current)
        : goTo(next);
  return (
    <Navigation.Provider value={navigation}>
      <header>
        <h1>Meridian</h1>
        <Choice options={views} chosen={view} choose={choose} />
        {grid && <Search grid={grid} />}
        <Banner
          {...{ live, events, incidents: incidents.answer }}
          archive={view === "history" || view === "plots"}
          signIn={signIn}
        />
      </header>
      {view !== "live" && <IncidentAlert incidents={incidents.answer} />}
      <StaleFeedAlert topology={topology.answer} />
      <main className={stale ? "stale" : ""}>
        {view === "live" && picture && session && (
          <LiveView {...{ picture, session, attention, incidents, events }} />
        )}
        {view === "live" && !picture && grid && session && <BareGridView {...{ grid, session, events }} />}
        {view === "history" && session && <HistoryView {...{ moment, session, attention, feed }} />}
        {view === "plots" && session && (
          <PlotsView {...{ fields, grid, feed }} rate={session.frames_per_second} />
        )}
        {view === "switches" && <SwitchesView substation={fields.get("switches") ?? ""} {...topology} />}
        {view === "health" && (
          <HealthView picture={live.stale ? undefined : picture} incidents={incidents.answer} />
        )}
        {stale && <StaleNotice live={live} />}
      </main>
    </Navigation.Provider>
  );
}

// Loading the page again would need the gateway that served it, which may have died.
const root = createRoot(document.getElementById("root")!);
const feed = new Live();
let signings = 0;
gateways.onNewUser = () => {
  feed.startOver();
  forgetKept();
  root.render(<Page key={++signings} feed={feed} />);
};
root.render(<Page key={signings} feed={feed} />);
