import { useMemo, useState, useSyncExternalStore } from "react";
import { createRoot } from "react-dom/client";
import { Live } from "./data/live";
import type { Attention } from "./map/GridMap";
import { Banner, StaleNotice } from "./panels/Banner";
import { Choice, Navigation } from "./panels/common";
import { Search } from "./panels/Search";
import { HealthView } from "./views/HealthView";
import { HistoryView } from "./views/HistoryView";
import { LiveView } from "./views/LiveView";
import { SignIn } from "./views/SignIn";
import "./style.css";

const views = ["live", "history", "health"] as const;
const usualLookBackMs = 15_000; // By then no more corrections come.

function Console({ feed }: { feed: Live }) {
  const live = useSyncExternalStore(feed.subscribe, () => feed.state);
  const [view, setView] = useState<(typeof views)[number]>("live");
  const [momentMs, setMomentMs] = useState(0);
  const [attention, setAttention] = useState<Attention>({ subjects: [], closeUp: false });
  const navigation = useMemo(
    () => ({
      attend(next: Attention) {
        setAttention(next);
        setView((present) => (present === "health" ? "live" : present));
      },
      goBack(timeMs: number) {
        setMomentMs(timeMs);
        setView("history");
      },
    }),
    [],
  );
  if (live.needsToken) return <SignIn />;

  const { picture, session } = live;
  const stale = live.stale && view !== "history";
  const choose = (next: typeof view) =>
    next === "history"
      ? navigation.goBack(1000 * Math.floor((live.nowMs - usualLookBackMs) / 1000))
      : setView(next);
  return (
    <Navigation.Provider value={navigation}>
      <header>
        <h1>Meridian</h1>
        <Choice options={views} chosen={view} choose={choose} />
        {picture && <Search grid={picture.grid} />}
        <Banner live={live} archive={view === "history"} />
      </header>
      <main className={stale ? "stale" : ""}>
        {view === "live" && picture && session && <LiveView {...{ picture, session, attention }} />}
        {view === "history" && session && <HistoryView timeMs={momentMs} {...{ session, attention }} />}
        {view === "health" && <HealthView picture={picture} />}
        {stale && <StaleNotice live={live} />}
      </main>
    </Navigation.Provider>
  );
}

createRoot(document.getElementById("root")!).render(<Console feed={new Live()} />);
