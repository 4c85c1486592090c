import { memo, useContext, useMemo, useState } from "react";
import type { Incident, Session } from "../data/answers";
import { lostCells } from "../data/cells";
import { gateways } from "../data/gateways";
import type { Picture } from "../data/grid";
import { scanPicture, type ScanRecord, scanRefreshMs } from "../data/scan";
import { useAnswer } from "../data/useAnswer";
import { type Mode, modes } from "../map/colouring";
import { type Attention, GridMap } from "../map/GridMap";
import { Camera } from "../map/projection";
import { Choice, Navigation } from "../panels/common";
import { Counts, LostCells } from "../panels/Counts";
import { AnglePairs, Frequencies } from "../panels/Derived";
import { Details } from "../panels/Details";
import { type Asked, eventCallouts, Events } from "../panels/Events";
import { calloutsFor, Incidents } from "../panels/Incidents";
import { ScanStrip } from "../panels/ScanStrip";

export const LiveView = memo(function LiveView(props: {
  picture: Picture;
  session: Session;
  attention: Attention;
  incidents: { answer?: Incident[]; failure?: string };
  events: Asked;
}) {
  const { picture, session, attention, incidents, events } = props;
  const { attend } = useContext(Navigation);
  const [mode, setMode] = useState<Mode>("status");
  const [camera] = useState(() => new Camera());
  const [showsScan, setShowsScan] = useState(false);
  const { answer: scan, failure } = useAnswer(
    String(showsScan),
    async (signal) => (showsScan ? gateways.get<ScanRecord>("scan", {}, signal) : undefined),
    showsScan ? scanRefreshMs : undefined,
  );
  const scanned = useMemo(
    () => scan?.buses && scanPicture(picture, scan),
    [scan?.time, scan?.model, picture.grid],
  );
  return (
    <>
      <div className="stage">
        <div className="toolbar">
          <Counts picture={picture} />
          <Choice options={modes} chosen={mode} choose={setMode} />
          <button aria-pressed={showsScan} onClick={() => setShowsScan(!showsScan)}>
            Scan state
          </button>
        </div>
        {showsScan && <ScanStrip {...{ scan, failure }} />}
        <LostCells picture={picture} />
        <GridMap
          {...{ mode, camera, attention, attend }}
          picture={scanned ?? picture}
          callouts={[
            ...lostCells(picture).map(({ cell, buses }) => ({ text: `cell ${cell}: no estimate`, buses })),
            ...eventCallouts(picture.grid, events.answer),
            ...calloutsFor(picture.grid, incidents.answer),
          ]}
        />
      </div>
      {attention.subjects.length === 1 && (
        <aside>
          <Details
            picture={picture}
            subject={attention.subjects[0]}
            framesPerSecond={session.frames_per_second}
          />
        </aside>
      )}
      <aside className="overview">
        <Events picture={picture} {...events} mayAcknowledge={session.role !== "viewer"} />
        <Incidents grid={picture.grid} {...incidents} mayAcknowledge={session.role !== "viewer"} />
        <Frequencies picture={picture} />
        <AnglePairs picture={picture} mayStore={session.role !== "viewer"} />
      </aside>
    </>
  );
});
