# Printing the report

Charts are canvases drawn at the screen's width, and no script runs after the browser has laid out the
paper, so printing cropped them. The page now takes a fixed width of 680 px in `beforeprint` and redraws.

The first version printed empty charts, although the canvases held the right pixels: Chromium replays a
canvas drawn during `beforeprint` as vector commands, and the cleared highlight layer covered the chart.
That layer is hidden in print, and the test reads pixels from the PDF, not from the page.
