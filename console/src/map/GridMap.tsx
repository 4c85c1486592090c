import * as selection from "d3-selection";
import { zoom, zoomIdentity } from "d3-zoom";
import { type MouseEvent, useEffect, useLayoutEffect, useMemo, useRef, useState } from "react";
import { Status, statusOf } from "../data/feed";
import type { Picture, Subject } from "../data/grid";
import { counted } from "../data/words";
import { colouringOf, type Mode, type Ramp, telemeteredColour } from "./colouring";
import { type Callout, Painter } from "./paint";
import { type Camera, Projection, zoomMax } from "./projection";

/** With more of the grid than this out of any station's sight, dark buses would fill the map. */
const backboneFromShare = 0.2;

/** What the operator is looking at. A new object moves the camera there, if `closeUp` is set. */
export interface Attention {
  subjects: Subject[];
  closeUp: boolean;
}

interface Props {
  picture: Picture;
  mode: Mode;
  camera: Camera;
  callouts?: Callout[];
  attention: Attention;
  attend: (attention: Attention) => void;
}

export function GridMap({ picture, mode, camera, callouts = [], attention, attend }: Props) {
  const canvas = useRef<HTMLCanvasElement>(null);
  const [hover, setHover] = useState<{ subject: Subject; left: number; top: number }>();
  const { grid } = picture;
  const uncovered = grid.buses.number.length - (grid.tables.covered_buses ?? grid.buses.number.length);
  const [choice, setChoice] = useState<boolean>();
  const isBackbone = choice ?? uncovered > backboneFromShare * grid.buses.number.length;
  const scene = useMemo(
    () => {
      const marked = attention.subjects.flatMap((one) => grid.busesOf(one));
      const wanted = new Set([marked, ...callouts.map(({ buses }) => buses)].flat());
      // A bus that the stations should show stays on the map when it goes dark.
      const isHidden = (bus: number) =>
        isBackbone &&
        !grid.buses.covered[bus] &&
        !wanted.has(bus) &&
        statusOf(picture.estimate.buses.status[bus]) === Status.unobservable;
      return { picture, colouring: colouringOf(picture, mode), callouts, marked, isHidden };
    },
    [picture, mode, attention, isBackbone], // New callouts wait for the next picture, which saves a painting.
  );
  const latest = useRef(scene);
  const repaint = useRef(() => {});
  const project = (transform = camera.transform) =>
    new Projection(
      latest.current.picture.grid,
      canvas.current!.clientWidth,
      canvas.current!.clientHeight,
      transform,
      latest.current.isHidden,
    );

  useLayoutEffect(() => {
    const element = canvas.current!;
    const painter = new Painter(element.getContext("2d", { alpha: false })!);
    const paint = () => {
      const view = project();
      const [width, height] = [view.width, view.height].map((size) => Math.round(size * devicePixelRatio));
      if (element.width !== width || element.height !== height) Object.assign(element, { width, height });
      painter.paint(latest.current, view);
      element.dataset.painted ??= String(Math.round(performance.now()));
    };
    let frame = 0;
    repaint.current = () => {
      cancelAnimationFrame(frame);
      frame = requestAnimationFrame(paint);
    };
    const behaviour = zoom()
      .scaleExtent([1, zoomMax])
      .on("zoom", () => camera.move(selection.event.transform));
    const surface = selection.select(element).call(behaviour);
    const follow = () => {
      surface.property("__zoom", camera.transform);
      repaint.current();
    };
    follow();
    camera.listeners.add(follow);
    const resize = () =>
      camera.resize(latest.current.picture.grid, element.clientWidth, element.clientHeight);
    const resizing = new ResizeObserver(resize);
    resizing.observe(element);
    return () => {
      cancelAnimationFrame(frame);
      camera.listeners.delete(follow);
      resizing.disconnect();
    };
  }, [camera]);

  useLayoutEffect(() => {
    latest.current = scene;
    repaint.current();
  }, [scene]);

  useEffect(() => {
    if (!attention.closeUp || scene.marked.length === 0) return;
    // The details' panel may just have taken some of the room.
    const view = project(zoomIdentity);
    camera.resize(grid, view.width, view.height);
    camera.move(view.closeUp(scene.marked));
  }, [attention]);

  const subjectAt = ({ nativeEvent }: MouseEvent) =>
    project().subjectAt(nativeEvent.offsetX, nativeEvent.offsetY);
  return (
    <div className="map">
      <canvas
        ref={canvas}
        aria-label={`Map of the grid by ${mode}`}
        onClick={(event) => attend({ subjects: [subjectAt(event) ?? []].flat(), closeUp: false })}
        onMouseLeave={() => setHover(undefined)}
        onMouseMove={(event) => {
          const subject = subjectAt(event);
          setHover(
            subject && { subject, left: event.nativeEvent.offsetX + 14, top: event.nativeEvent.offsetY + 14 },
          );
        }}
      />
      {hover && (
        <div className="tooltip" style={{ left: hover.left, top: hover.top }}>
          {grid.title(hover.subject)}
        </div>
      )}
      <Legend ramp={scene.colouring.ramp} hasTelemetered={mode === "status" && !!picture.telemetered} />
      {uncovered > 0 && (
        <button className="backbone" aria-pressed={isBackbone} onClick={() => setChoice(!isBackbone)}>
          {isBackbone ? "Show" : "Hide"} {counted(uncovered, "bus", "buses")} that no station covers
        </button>
      )}
      <button className="whole" onClick={() => camera.move(zoomIdentity)}>
        Whole grid
      </button>
    </div>
  );
}

function Legend({ ramp, hasTelemetered }: { ramp?: Ramp; hasTelemetered: boolean }) {
  return (
    <div className="legend">
      {ramp && (
        <span>
          {ramp.low}
          <i className="ramp" style={{ background: `linear-gradient(to right, ${ramp.colours.join()})` }} />
          {ramp.high}
          {ramp.unit}
        </span>
      )}
      {hasTelemetered && (
        <span>
          <i className="swatch" style={{ color: telemeteredColour }}>
            ○
          </i>
          telemetered
        </span>
      )}
      <span>
        <i className="swatch unobservable">✕</i>no value
      </span>
      <span>
        <i className="swatch contested">▲</i>contested
      </span>
      <span>
        <i className="tripped" />
        tripped
      </span>
    </div>
  );
}
