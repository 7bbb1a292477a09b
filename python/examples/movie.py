#!/usr/bin/env python3
"""Makes a movie of a run's kept steps, or of every k-th. Needs Pillow. The token comes from DRIFTWELL_TOKEN.

    movie.py http://127.0.0.1:7403 merger.gif --types 2 3 --width 120
"""

import argparse
import io
import sys

from PIL import Image, ImageDraw
from tqdm import tqdm

import driftwell


def draw_frame(picture, time):
    frame = Image.open(io.BytesIO(picture.png)).convert("RGB")
    ImageDraw.Draw(frame).text((12, 10), f"step {picture.step}   t = {time:.3g}", fill="white")
    return frame


def make_movie(run, options):
    numbers = range(0, run.status()["step"] + 1, options.every) if options.every else run.kept_steps()
    if len(numbers) < 2:
        sys.exit("a movie needs two kept steps or more: start the run with --keep-every, or give --every")
    view = dict(axis=options.axis, types=options.types, pixels=options.pixels)

    # One frame sets the camera and the colours for all, or the movie would jump and flicker.
    middle = run.at(numbers[len(numbers) // 2]).picture(width=options.width, **view)
    view.update(centre=middle.centre, width=middle.width, vmin=middle.vmin, vmax=middle.vmax)

    if options.every:
        series = run.series("picture", 0, numbers[-1], options.every, wait=False, **view)
        frames = [draw_frame(picture, picture.time) for picture in series.result()]
        series.delete()
    else:
        steps = map(run.at, tqdm(numbers, unit="frame"))
        frames = [draw_frame(step.picture(**view), step.record()["time"]) for step in steps]
    frames[0].save(options.out, save_all=True, append_images=frames[1:], duration=1000 // options.fps, loop=0)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("url")
    parser.add_argument("out", help="a .gif, .webp or .png file")
    parser.add_argument("--types", type=int, nargs="+", help="GADGET types; 2 3 are a merger's stars")
    parser.add_argument("--run", help="by default the last submitted one")
    parser.add_argument("--every", type=int, help="film every k-th step, kept or not")
    parser.add_argument("--axis", default="z")
    parser.add_argument("--width", type=float, help="in the run's unit of length")
    parser.add_argument("--pixels", type=int, default=600)
    parser.add_argument("--fps", type=int, default=10)
    options = parser.parse_args()
    try:
        make_movie(driftwell.connect(options.url, run=options.run), options)
    except driftwell.DriftwellError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
