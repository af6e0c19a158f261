// Puts values on the page. They are always inserted as text, never as markup.

export const $ = (selector, within = document) => within.querySelector(selector);

export function put(element, text, tone = "") {
  // Change the text only if it differs: a screen reader announces each change, and a change clears the selection.
  if (element.textContent !== text) element.textContent = text;
  element.dataset.tone = tone;
}

// Fills a table's body. Each row is a list of cells, and each cell is a text and perhaps a tone.
export function drawRows(body, rows) {
  while (body.rows.length > rows.length) body.deleteRow(-1);
  rows.forEach((cells, index) => {
    const row = body.rows[index] ?? body.insertRow();
    cells.forEach((cell, column) => put(row.cells[column] ?? row.insertCell(), ...cell));
  });
}
