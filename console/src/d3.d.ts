// Debian's D3 packages come without types. These are the parts that the console uses.

declare module "d3-selection" {
  export const event: { transform: import("d3-zoom").ZoomTransform };
  export interface Selection {
    call(behaviour: (selection: Selection) => void): Selection;
    property(name: string, value: unknown): Selection;
  }
  export function select(element: Element): Selection;
}

declare module "d3-zoom" {
  export interface ZoomTransform {
    readonly k: number;
    readonly x: number;
    readonly y: number;
    translate(x: number, y: number): ZoomTransform;
    scale(k: number): ZoomTransform;
  }
  export interface Zoom {
    (selection: import("d3-selection").Selection): void;
    scaleExtent(extent: [number, number]): Zoom;
    on(type: "zoom", listener: () => void): Zoom;
  }
  export const zoomIdentity: ZoomTransform;
  export function zoom(): Zoom;
}

declare module "d3-scale" {
  export interface Scale {
    (value: number): number;
    domain(domain: number[]): Scale;
    range(range: number[]): Scale;
    invert(position: number): number;
    nice(count: number): Scale;
    ticks(count: number): number[];
    tickFormat(count: number): (value: number) => string;
  }
  export function scaleLinear(): Scale;
  export function scaleUtc(): { domain(timesMs: number[]): { ticks(count: number): Date[] } };
}

declare module "d3-scale-chromatic" {
  export function interpolateViridis(share: number): string;
}

declare module "d3-interpolate" {
  export function interpolateRgbBasis(colours: string[]): (share: number) => string;
}

declare module "d3-shape" {
  export interface Area<Point> {
    (points: Point[]): string | null;
    x(accessor: (point: Point) => number): Area<Point>;
    y0(accessor: (point: Point) => number): Area<Point>;
    y1(accessor: (point: Point) => number): Area<Point>;
    defined(accessor: (point: Point) => boolean): Area<Point>;
  }
  export function area<Point>(): Area<Point>;
}
