// Builds the page's elements. Strings become text nodes and are never parsed as HTML.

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

/** Shows each row of a table that is wider than its card as a list of headings and values. */
function fitTables() {
  for (const table of document.querySelectorAll("table")) {
    table.classList.remove("stacked");
    const card = table.parentElement;
    table.classList.toggle("stacked", card.scrollWidth > card.clientWidth);
  }
}

function createDetails(title, content) {
  const details = createElement("details.card", createElement("summary", title), content);
  details.addEventListener("toggle", fitTables);
  return details;
}
