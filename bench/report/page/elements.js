// Builds the page's elements. Strings become text nodes and are never parsed as HTML.

const MIN_PRINT_PERCENT = 50;

/** `selector` is a tag name followed by class names, as in "div.card.large". */
function createElement(selector, ...children) {
  const [tagName, ...classNames] = selector.split(".");
  const element = document.createElement(tagName);
  element.className = classNames.join(" ");
  children.flat().forEach((child) => element.append(child));
  return element;
}

function createGrid(...cards) {
  return createElement("div.grid", ...cards);
}

function createBadge(status) {
  return createElement(`span.badge.${status}`, status);
}

function createTable(className, headings, rows) {
  const createCell = (tagName, content, index) => {
    const cell = createElement(tagName, createElement("span", content));
    cell.dataset.heading = headings[index];
    return cell;
  };
  const createRow = (tagName, cells) =>
    createElement(
      "tr",
      cells.map((content, index) => createCell(tagName, content, index)),
    );
  return createElement(
    `div.card.${className}`,
    createElement(
      "table",
      createElement("thead", createRow("th", headings)),
      createElement(
        "tbody",
        rows.map((row) => createRow("td", row)),
      ),
    ),
  );
}

/**
 * Shows each row of a table that is wider than its card as a list of headings and values. On paper,
 * where that would take a page for every few rows, it shrinks the table.
 */
function fitTables() {
  for (const table of document.querySelectorAll("table")) {
    table.classList.remove("stacked");
    table.style.zoom = "";
    const card = table.parentElement;
    const isTooWide = () => card.scrollWidth > card.clientWidth;
    if (document.body.classList.contains("printing")) {
      for (let percent = 95; percent >= MIN_PRINT_PERCENT && isTooWide(); percent -= 5) {
        table.style.zoom = `${percent}%`;
      }
    }
    table.classList.toggle("stacked", isTooWide());
  }
}

function createDetails(title, content) {
  const details = createElement("details.card", createElement("summary", title), content);
  details.addEventListener("toggle", fitTables);
  return details;
}
