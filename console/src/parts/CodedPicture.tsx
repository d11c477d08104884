// A compressed picture, as far as this browser can decode it. Nodes have no decoder.
import { useEffect, useRef, useState } from "react";

const WIDTH = 320;

/** As WebCodecs names it, from the profile and level in the frame's sequence parameter set. */
function codecOf(frame: Uint8Array): string {
  const at = frame.findIndex(
    (byte, index) => (byte & 0x1f) === 7 && frame.subarray(index - 3, index).join() === "0,0,1",
  );
  return `avc1.${[...frame.subarray(at + 1, at + 4)].map((byte) => byte.toString(16).padStart(2, "0")).join("")}`;
}

// Every frame stands alone, and the next may be of another profile, so each has its own decoder.
async function draw(frame: Uint8Array, canvas: HTMLCanvasElement): Promise<void> {
  const decoder = new VideoDecoder({
    output: (picture) => {
      canvas.height = (WIDTH * picture.displayHeight) / picture.displayWidth;
      canvas.getContext("2d")?.drawImage(picture, 0, 0, WIDTH, canvas.height);
      picture.close();
    },
    error: () => undefined, // flush() fails too
  });
  decoder.configure({ codec: codecOf(frame), hardwareAcceleration: "prefer-software" });
  decoder.decode(new EncodedVideoChunk({ type: "key", timestamp: 0, data: frame }));
  await decoder.flush();
  decoder.close();
}

/** An empty `frame` leaves the last picture in place. */
export function CodedPicture({ codec, frame }: { codec: string; frame: Uint8Array }): React.JSX.Element {
  const canvas = useRef<HTMLCanvasElement>(null);
  const busy = useRef(false);
  const [shown, setShown] = useState(codec === "H.264");
  useEffect(() => {
    if (frame.length === 0 || busy.current || !canvas.current) return;
    busy.current = true;
    void draw(frame, canvas.current)
      .then(
        () => setShown(true),
        () => setShown(false),
      )
      .finally(() => (busy.current = false));
  }, [frame]);
  return (
    <>
      <canvas ref={canvas} width={WIDTH} style={shown ? undefined : { display: "none" }} />
      {!shown && <p className="slate">This browser cannot show this {codec}</p>}
    </>
  );
}
