// A list or a grid of any length, of which only the part in view exists in the page.
import { useId, useLayoutEffect, useState, type KeyboardEvent, type MouseEvent, type ReactNode } from "react";
import { classes, useSize } from "./hooks";

export type Gesture = KeyboardEvent | MouseEvent;

interface Props<Item> {
  label: string;
  items: readonly Item[];
  height: number;
  width?: number; // the least for a cell; without it there is one column
  empty: string;
  search?: string; // a new one starts at the top
  draw: (item: Item) => ReactNode;
  selected?: (item: Item) => boolean;
  pick?: (item: Item, gesture: Gesture) => void;
}

export function Grid<Item>({
  label,
  items,
  height,
  width,
  empty,
  search,
  draw,
  selected,
  pick,
}: Props<Item>): React.JSX.Element {
  const [box, boxWidth, boxHeight] = useSize();
  const [scrolled, setScrolled] = useState(0);
  const [wantedCursor, setCursor] = useState(0);
  const id = useId();
  const cursor = Math.min(wantedCursor, items.length - 1);
  const columns = width ? Math.max(1, Math.floor(boxWidth / width)) : 1;
  const rows = Math.ceil(items.length / columns);
  const rowsInView = Math.ceil(boxHeight / height);
  const firstRow = Math.max(0, Math.min(Math.floor(scrolled / height), rows - rowsInView) - 2);
  const first = firstRow * columns;

  const cursorTop = Math.floor(cursor / columns) * height;
  const cursorInView = cursorTop + height > scrolled && cursorTop < scrolled + boxHeight;
  useLayoutEffect(() => {
    setCursor(0);
    setScrolled(0);
    box.current?.scrollTo({ top: 0 });
  }, [box, search]);

  function moveTo(index: number): void {
    const target = Math.max(0, Math.min(index, items.length - 1));
    const top = Math.floor(target / columns) * height;
    setCursor(target);
    box.current?.scrollTo({ top: Math.min(top, Math.max(scrolled, top + height - boxHeight)) });
    setScrolled(box.current?.scrollTop ?? 0); // the next key may come before the event that says so
  }

  function press(event: KeyboardEvent): void {
    const page = columns * (rowsInView - 1);
    const steps = {
      ArrowLeft: -1,
      ArrowRight: 1,
      ArrowUp: -columns,
      ArrowDown: columns,
      PageUp: -page,
      PageDown: page,
      Home: -Infinity,
      End: Infinity,
    };
    const item = items[cursor];
    if (event.target !== event.currentTarget || event.ctrlKey || event.metaKey) return;
    if (event.key in steps) moveTo(cursor + steps[event.key as keyof typeof steps]);
    else if ((event.key !== "Enter" && event.key !== " ") || item === undefined) return;
    else if (cursorInView) pick?.(item, event);
    else moveTo(cursor); // nobody chooses what they cannot see
    event.preventDefault();
  }

  const cells = items.slice(first, first + (rowsInView + 5) * columns).map((item, offset) => (
    <div
      key={first + offset}
      id={`${id}${first + offset}`}
      role="option"
      aria-selected={selected?.(item) ?? false}
      className={classes("cell", first + offset === cursor && "cursor")}
      onClick={(event) => {
        setCursor(first + offset);
        pick?.(item, event);
      }}
    >
      {draw(item)}
    </div>
  ));
  const layout = {
    height: rows * height,
    paddingTop: firstRow * height,
    gridAutoRows: height,
    gridTemplateColumns: `repeat(${columns}, minmax(0, 1fr))`,
  };
  return (
    <div
      ref={box}
      className={classes("grid", width ? "tiles" : "rows", pick && "pickable")}
      role="listbox"
      aria-label={label}
      aria-activedescendant={`${id}${cursor}`}
      tabIndex={0}
      onScroll={(event) => setScrolled(event.currentTarget.scrollTop)}
      onKeyDown={press}
    >
      {items.length > 0 ? <div style={layout}>{cells}</div> : <p className="empty">{empty}</p>}
    </div>
  );
}
